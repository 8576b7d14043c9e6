# reads-2: dark neighbours that start together refuse default reads for 8 s

Found by the tester of reads. The fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it.

**How it showed.** Four ships that neighbour each other over links of 0.3 s are restarted together in the dark. Default reads get `BEHIND` for about 8 s. Writes and `LOCAL` reads do not wait for it.

**Cause.** Each has forgotten what the others had, and gives its word only once its other neighbours have given theirs. In a cycle that takes 2.5 s, and ends in doubts that go round for ten links.

**Fix.** Speaking at once would let a neighbour answer without a third ship's overdue backlog. But the note of [restarts-1](restarts-1-no-minute-after-a-short-blackout.md) can show that there is none. It has an age
for neighbours too, and a cell whose only links are to neighbours renews it while idle. Their links are then young, so each waits only for its own neighbours' word, which takes 2.5 s, and not for the doubts.

**Test.** `words::neighbours_in_a_cycle_that_restart_together_soon_answer_again`.

**Cost.** A small write every 5 s at such cells.

**Still open.** Neighbours that were switched off for about a minute or more, or had an old backlog, wait as before. An old note cannot be told from one that a failed disk did not renew, and a wrong answer is worse than
a refusal. Doubts that name their origin would end sooner, and were not built. `words::so_they_do_after_they_were_switched_off_for_long` is expected to fail.
