# faults-1: after restarts, young writes pass for due, and the fault suite fails

**The traced cause is fixed. It is not shown that the suite now always passes.** It costs refusals, and no data or wrong answer. **Found by** `make faults` on 0.5.1. 0.5.0 has it too, and the runs of 0.3.0 did not.

**How it showed.** Default reads of held keys got `BEHIND` at ships that had not restarted, where no backlog was a minute old. [The runs](../../docs/performance/faults.md#the-latest-runs) are listed with their seeds.

**Cause, from one traced run.** It was the price of [merges-9](merges-9-restarts-start-the-minute-again.md). A depot that restarted had forgotten the ages of its writes, so they counted as due wherever nobody else remembered them.
Reads there waited for those writes, which a slow link did not bring in time. The doubts that followed were passed on to other cells, and one whose link ends counts for 16 s more, so faults in a row kept it alive.

**Fix.** Every cell notes a rough copy of its timeline (`goals/calendar.rs`): one vector for the ring in each step of 2.5 s. It renews the note at that pace, and at once when it hears of an earlier date.
After a start, its writes have those dates less 12.5 s, or less the wall clock's time since the note if that is more. So a wrong clock alone can only take time away. Writes with no time left are undated, as all were before.
So are all at a cell that has no note, or whose knowledge is cut up. A full disk withdraws the note.

**Tests.** In the links' `words`, `nor_does_a_young_write_that_only_one_of_them_has` fails without the fix. The other side is held by `that_write_is_due_in_time_though_restarts_take_no_time_by_the_clock` and
`so_it_is_if_its_home_could_not_renew_the_note_of_its_age`. The two reproductions of merges-9 pass in their default modes.

Two tests changed with it:

- `a_ships_own_reads_have_grace_only_if_it_had_ceased_to_receive` relied on the homes' forgetting. It now voids their notes, so that the ship's still decides.
- In the simulator's seed 395, a round of collection ended 40 ms before the spell in which an idle cluster must be quiet, and its last announcements counted. The spell now begins 5 s after the look at the rounds. Its length and limit are the same.

The new timing also made seed 443 give a stale `STRICT` read. That was an older bug: see [seeds-3](seeds-3-late-bytes-and-a-run-of-faults.md).

**Cost.** A new note, `dates`, which older releases ignore. It is written every 2.5 s until 54 s after the last write. It has about 11 bytes for each writer in each of up to 20 steps, which was not measured at the fleet's size.
A restarted cell's earlier dates also count at peers that remember the true ones, so reads can begin to wait up to 20 s sooner for each restart.

**What is left.**

- Three restarts in a row can still use up a young write's minute. So does one that takes about 45 s. `words::nor_does_it_after_four_restarts` is expected to fail.
- The doubts still keep each other alive, if writes are due.
- The other failed runs were not traced, since none of five runs with logging failed, of which four had the fix.
- Seed 58001, with no fault but changes of the map, refused one request twice at a ship, a second after that had got a new hold. The machine was overloaded. It was not traced, and has no test.
