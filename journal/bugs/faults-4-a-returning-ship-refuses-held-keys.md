# faults-4: a ship refuses held keys long before its minute is up

**Fixed. Found by** the fault suite's `HeldKeysAreServed`, and by a model tester.

**Showed as** `BEHIND` at a ship while the map changed: 4 s after its return, 27 s into a depot's drain, and just after a depot's cut of 3 s.

**Cause.** A word gives one date to a run of stretches that touch, with each writer's last number in any of them. The hearer kept that for the whole run.
So a minute later it took a writer to be due up to, say, 150 in a stretch where that had never written. When the writer became a home there and made write 300, the read waited for "up to 150", which only a fetch could bring.
No grace applied, since the date was in the cell's own timeline. It was traced in the simulator. The real runs kept no such record, but one with logging showed such a date.

**Fix.** The hearer keeps a date only for the writes that the word names (`goals/source.rs`). No message changed.

**Cost.** Timelines have more stretches. That was not measured.

**Test.** `squalls::a_new_homes_first_writes_are_not_due_at_a_ship_that_has_just_returned` in `backlogs`. The suite's `removal` then failed no sooner than the 49th second, for [another cause](faults-5-the-suite-on-a-crowded-machine.md).

**A failed attempt.** A link keeps its cell's *blanks* for life, so a restarted peer's writes can be due at once on a link that is as old as the cell's run.
Dropping blanks 26 s after their end gave old values in two tests of `words`, and no test showed a gain. It was taken back.
