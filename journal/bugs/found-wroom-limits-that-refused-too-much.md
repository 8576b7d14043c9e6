# wroom-1 to wroom-6: the new limits of memory and disk refused too much

**Four are fixed, and two are open. Found by** a model tester. The fixes of memory-1, shortcuts-3 and disks-1 had caused them.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1 | A value that the disk could not take blocked its link, even after its deletion. | The deletion waited behind it. | The frame is rejected after a wait that doubles. |
| 2 | A script of 0.9 s that then read 14 MB timed out. | It ran again for each larger loan. | One that has run long borrows all that it may need. |
| 3 | A value over its limit refused `PERSIST`, and so expired. | Any growth of its row was refused. | It may replace one of about its size. |
| 4 | A pipeline of large `GETSET`s got `OOM`. | Its own requests filled the room that its replies needed. | A command that brings a large value borrows only once. |
| 5 | Slow downloads give another client's write `BEHIND`. | Unsent replies hold the room. | Open, with no test. |
| 6 | A stopped small ship makes a depot refuse reads behind a backlog. | Fetched keys must fit every replica. | Open, with no test. |

The limit of a value also refused two older reproductions that fit. It is now a sixth of what the cell's fixed costs leave. Values just under it were not measured on small cells.

**Tests.** `unfit::` in `links`, `memory::a_script_that_needs_much_memory_late_…` and `memory::a_value_is_exchanged_…` in `sessions`, and `loans::a_value_that_is_over_its_limit_…` in `replica`.
