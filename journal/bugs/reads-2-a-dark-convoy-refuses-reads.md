# reads-2: dark neighbours that start together refuse default reads for 8 s

Found by the tester of reads. The fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it. **It is open**, and no fix was built.

**How it shows.** Four ships that neighbour each other over links of 0.3 s are restarted together in the dark. Default reads get `BEHIND` for about 8 s. Writes and `LOCAL` reads do not wait for it.

**Cause.** Each has forgotten what the others had, and gives its word only once its other neighbours have given theirs. In a cycle that takes 2.5 s, and ends in doubts that go round for ten links.

**Why it stays.** Speaking at once would let a neighbour answer without a third ship's overdue backlog, and a wrong answer is worse than a refusal. Doubts that name their origin would end sooner.

**Test.** `words::neighbours_in_a_cycle_that_restart_together_soon_answer_again` is expected to fail.
