# reads-2: dark neighbours that start together refuse default reads for 8 s

Found by testing reads. The fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it.

**How it showed.** Four ships that neighbour each other over links of 0.3 s are restarted together in the dark. Default reads get `BEHIND` for about 8 s. Writes and `LOCAL` reads do not wait for it.

**Cause.** Each has forgotten what the others had, and gives its word only once its other neighbours have given theirs. In a cycle that takes 2.5 s, and ends in doubts that go round for ten links.

**Fix.** Speaking at once would let a neighbour answer without a third ship's overdue backlog. But the note of [restarts-1](restarts-1-no-minute-after-a-short-blackout.md) can show that there is none. It has an age
for neighbours too, and a cell whose only links are to neighbours renews it while idle. Their links are then young, so each waits only for its own neighbours' word, which takes 2.5 s, and not for the doubts.

**Test.** `words::neighbours_in_a_cycle_that_restart_together_soon_answer_again`.

**Cost.** A small write every 5 s at such cells.

## After a long time switched off

Neighbours that were switched off for about a minute or more, or had an old backlog, still waited for 8 s. An old note cannot be told from one that a failed disk did not renew.

**Fix.** A doubt that is passed on to a neighbour names the peer that it began at. It goes no further than the next cell that has that peer's own word (`goals/echoes.rs`), so it goes round no cycle. Reads still wait for
the first words and one more link, about 3.5 s over links of 0.3 s. So only a read in the first second can be refused.

The name travels as one more entry among the doubts, which 0.5.0 passes on and ignores. Neighbours that still run it add none, and their doubts go round as before.

**Tests.** `words::neighbours_in_a_cycle_that_were_switched_off_for_long_soon_answer_again` and `a_doubt_reaches_every_neighbour_of_a_ring_for_as_long_as_it_lasts_and_then_soon_ends`.

**Cost.** About 10 bytes for each such peer, in announcements between neighbours that have a doubt.
