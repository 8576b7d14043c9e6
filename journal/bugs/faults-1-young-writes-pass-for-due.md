# faults-1: after restarts, young writes pass for due, and the fault suite fails

It cost refusals, and no data or wrong answer. **Found by** `make faults` on 0.5.1. 0.5.0 has it too, and the runs of 0.3.0 did not.

**How it showed.** Default reads of held keys got `BEHIND` at ships that had not restarted, where no backlog was a minute old. [The runs](../figures-before-0.6.0.md#the-latest-runs) are listed with their seeds.

**Cause, from one traced run.** It is the price of [merges-9](merges-9-restarts-start-the-minute-again.md). A depot that restarts has forgotten the ages of its writes, so they count as due wherever nobody else remembers them.
Reads there wait for those writes, which a slow link does not bring in time. The doubts that follow are passed on to other cells, and one whose link ends counts for 16 s more, so faults in a row keep it alive.
The other runs were not traced.

One thing that kept doubts alive, [in a cycle of neighbours](seeds-2-seven-seeds-that-fail.md#a-doubt-that-never-ended-1011022-1018579), is fixed.

**Fix.** A cell that restarts says which of its writes have no known age, and does not call them due. A peer that has been linked all along keeps its own date for them, or that of its late word. Only a cell that is as new to the range
takes them for due, and that guess holds for its own reads alone (`goals/blanks.rs`). A snapshot is such a cell, so it still waits.

**An earlier attempt.** Every cell noted on disk when its writes were due, as one vector for each step of 2.5 s, and took up to 20 s off that after a start. The expected failure then passed, as did four runs of the suite,
the reproductions of merges-9 and the simulator's tests. A trial found no stale read in it. But `disks::a_snapshot_that_nothing_gives_away_answers_no_read_with_an_old_value` failed every time:
the writes that a snapshot lacked now counted as young, so it gave old values. Renewing the note also seems to have delayed the freeing of space by a minute. An old value is worse than a refusal.

**A new cell beside a neighbour that restarts.** The suite later refused reads at a ship that was 8 s old. A neighbour had restarted, and the ship counted as joined to it all along, so writes of no known age were due there.
A cell that was new or dark at its start now counts as joined for no longer than it has run. `words::a_new_field_cell_waits_for_nothing_when_its_neighbour_restarts` shows it. That run itself was not traced.

**A second refusal.** Seed 58001, with no fault but changes of the map, refused one request twice at a ship, a second after that had got a new hold. The machine was overloaded. It was not traced, and has no test.

**Test.** `words::a_young_write_that_only_one_of_two_restarted_homes_has_holds_up_no_read` in the links' tests.
