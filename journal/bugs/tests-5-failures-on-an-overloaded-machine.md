# tests-5: tests that fail on an overloaded machine

**Open. Found by** runs of `cells` beside other work, at load averages of 150 to 400 on 32 cores. None has shown on an idle machine.

| test | how it failed | what is known |
| --- | --- | --- |
| `large_values::a_document_of_many_edits_resumes_after_cuts`, and the test before it | up to a third of the value crossed twice | 16 copies of both on two cores show it in most runs. A log of each piece gave two causes. One is [tests-6](tests-6-a-new-link-starts-a-value-again.md), which is fixed. The other is that a starved receiver has up to its credit in flight, which a cut loses, as the docs say. |
| `checkers::every_promise_holds_in_a_short_run_of_faults` | a restored depot was not `caught_up` after 60 s | merges-16 |
| two tests of very many counters in `growth` | their 60 s ran out | The deletion takes 15 s at a load of 100, and no more than before. |
| `stock::two_dark_ships_issue_only_their_shares_and_ask_for_more_when_linked` | the fifth take of a pipeline got `SHORT` | Fixed: [tokens-S8](tokens-S8-takes-are-short-beside-enough.md). |
| the same | the last takes of that pipeline got `BEHIND` | Fixed. Each of six takes fetched only the unit that it lacked, in turn, and the pipeline has 2.6 s as a whole. A connection now sends the next takes of that key to its own replica along with the first, which asks for all of them, as far as the cells in reach have that. If that fails within half its time, it asks for its own. Test: `stock::a_pipeline_fetches_for_all_its_takes_…`. |
| `disks::a_core_cell_restored_to_a_map_that_has_the_other_as_retired_hears_of_its_return` | `ADMIT` found no majority | It passed 144 further runs, 24 of them with slow syncs. Not traced. |

**On two shared cores,** 0.5.1 failed 2 of the 303 tests in `cells`. Neither was traced or changed. In `leaving::an_upload_that_ends_after_a_crash_…`, both tries of `RETIRE` were refused for unsent writes, which fits retire-2.
In `checkers::the_fault_suite_catches_a_drop_before_the_handover` the suite failed as it should, but for stale and refused reads, and not for a loss.

## Before 0.6.0

Three runs of `cells`, with 22 to 32 tests at once beside other work, had 4, 5 and 8 failures in about 400 tests.

| test | runs | how it failed | what is known |
| --- | --- | --- | --- |
| `checkers::clean_restarts_and_a_slow_home_…` | 3 | 2 to 28 requests failed | [overload-1](overload-1-late-reads-and-replies.md) |
| `growth::commands_that_would_not_fit_in_memory_…` | 2 | 262 and 277 MiB of 256 | Not seen since a small cell keeps no freed pages after large values. |
| `leaving::an_upload_that_ends_after_a_crash_…` | 1 | `RETIRE` was refused | Fixed: [retire-2](retire-2-a-replaced-disk-kept-its-unsent-writes.md). |
| `returns::a_dark_ship_foresees_a_backlog_of_edits_…` | 1 | it foresaw too much | Fixed: [status-2](status-2-a-restart-in-the-dark-counted-sent-writes.md). |
| `metered::a_read_of_a_large_value_…` | 1 | the value crossed twice | [limits-2](limits-2-a-large-read-crossed-twice.md) |
| `http::the_http_port_follows_…` | 1 | `/health` said that the cell was slow | It was. The test now waits until that has passed. |
| `deciding::one_cell_wins_each_lock_…` | 1 | a session was closed | [deciding-4](deciding-4-a-session-closed-in-a-move.md) |
| `collection::a_counter_stays_exact_…`, `metered::a_return_with_one_write_…` | 1 each | no fold was seen; a return took 124 kB | Not seen since the first goes by fixed sizes, and a ship [waits for its home](a-returning-ship-attaches-twice.md). |
| `checkers::a_dead_home_…` | 1 | four requests got `BEHIND` 3 s after the death | Not traced. |
| `upgrades::the_drill_passes_…` | 1 | two reads got `BEHIND` in a restart | Not traced. It fits overload-1. |
| `growth::adding_to_an_expired_set_…` | 1 | `UNCERTAIN`, since the disk had not saved a write in time | Not traced. It fits overload-3. |
| `growing::a_depot_that_was_away_…` | 1 | the two other voters had no majority for 60 s | Not traced. It passed 15 further runs under load. |

In another run, `leaving::of_two_homes_…` got `UNCERTAIN` for the retirement that should have passed. That is not traced either, and it passed 15 further runs under load.

None of these was a wrong value or a lost write. `make test` now runs one test for every four processors, where it ran one for each. That mends none of them: it keeps the tests from overloading their own machine.

**Expected to fail.** The links' `oversize::a_cut_costs_a_receiver_that_is_short_of_processor_time_no_piece_that_has_arrived`: 3.6 MB cross for a value of 3 MB.
