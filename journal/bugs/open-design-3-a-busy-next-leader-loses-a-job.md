# Lead 3: one crash loses a saved job of a busy queue

**Fixed. Found by** a model that reviewed the design. The test showed it first.

**Showed as** an element that never went back. Its leader had died with an uncopied pop, and the next had taken over 16,384 other elements of that hash slot.

**Cause.** Past that count a leader noted the whole hash slot as taken, to bound its notes while a home is away.

**Fix.** Past that count it still notes each element, but for those that no earlier leader can have had: what it, or a home that has promised it the lease, wrote after that promise. Deleting a key of another type is no longer noted.

| other option | why not |
| --- | --- |
| Note every element | At 5,000 pops a second, some 17 GB for each day that a depot is down, by estimate. |
| Note the slot with what the leader had seen | It needs the push's dot in the question, and saves only uncopied pushes. |

**Cost.** While a home is away, the notes grow with the backlog that the queue had, with what ships push, and with lists or sorted sets that decisions delete. Each is about 80 bytes, for nine days.

**Test.** `one_winner::large_returns::an_element_that_the_next_leader_has_not_taken_…` in `sessions`.
