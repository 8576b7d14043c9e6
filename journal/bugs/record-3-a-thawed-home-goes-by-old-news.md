# record-3: a thawed home gave jobs again

**Fixed. Found by** a record of requests under faults.

**How it showed.** Of two homes, B stopped cleanly and A was paused. B started, and gave ten jobs. A resumed, and gave the same ten at once: 30 of 30 in each run.

**Cause.** A still took B for stopped, and a stopped home needs no promise. The same held for a home that had been killed, one second after the pause: too short for a dial on a long link.

**Fix.** After a pause, no cell counts as stopped, cut off or dark until a link to it has had its full time to come up: 3 s, or more on a long link. That covers deciding and the leases for cluster clients, and also news of a stop that was read only as the cell resumed.

Forgetting the stop at the resume would not have covered that last case. And an idle cell could not tell a pause from its own rest, so a depot now counts its clock every 0.4 s. That deleted the reckoning of when to count.

**Cost.** Two or three wake-ups a second at an idle depot. After a pause of a second or more, a home with no majority waits 3 s before it decides alone, where it waited 1 s.

**Test.** `one_winner::thawing` in `sessions`.
