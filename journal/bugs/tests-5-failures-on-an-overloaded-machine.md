# tests-5: tests that fail on an overloaded machine

**Open. Found by** runs of `cells` beside other work, at load averages of 150 to 400 on 32 cores. None has shown on an idle machine. No test was changed.

| test | how it failed | what is known |
| --- | --- | --- |
| `large_values::so_does_a_document_of_many_edits`, and the test before it | up to a third of the value crossed twice | 16 copies of both on two cores show it in most runs. A log of each piece gave two causes. One is [tests-6](tests-6-a-new-link-starts-a-value-again.md), which is fixed. The other is that a starved receiver has up to its credit in flight, which a cut loses, as the docs say. |
| `checkers::every_promise_holds_in_a_short_run_of_faults` | a restored depot was not `caught_up` after 60 s | merges-16 |
| two tests of very many counters in `growth` | their 60 s ran out | The deletion takes 15 s at a load of 100, and no more than before. |
| `stock::two_dark_ships_issue_only_their_shares_and_ask_for_more_when_linked` | the fifth take of a pipeline got `SHORT` | Fixed: [tokens-S8](tokens-S8-takes-are-short-beside-enough.md). |
| `disks::a_core_cell_restored_to_a_map_that_has_the_other_as_retired_hears_of_its_return` | `ADMIT` found no majority | It passed 144 further runs, 24 of them with slow syncs. Not traced. |

**On two shared cores,** 0.5.1 failed 2 of the 303 tests in `cells`. Neither was traced or changed. In `leaving::an_upload_that_ends_after_a_crash_…`, both tries of `RETIRE` were refused for unsent writes.
In `checkers::the_fault_suite_catches_a_drop_before_the_handover` the suite failed as it should, but for stale and refused reads, and not for a loss.
