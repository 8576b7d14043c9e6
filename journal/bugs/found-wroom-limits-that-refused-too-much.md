# wroom-1 to wroom-6: the new limits of memory and disk refused too much

**Five are fixed, and the last is narrowed. Found by** a model tester. The fixes of memory-1, shortcuts-3 and disks-1 had caused them.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1 | A value that the disk could not take blocked its link, even after its deletion. | The deletion waited behind it. | The frame is rejected after a wait that doubles. |
| 2 | A script of 0.9 s that then read 14 MB timed out. | It ran again for each larger loan. | One that has run long borrows all that it may need. |
| 3 | A value over its limit refused `PERSIST`, and so expired. | Any growth of its row was refused. | It may replace one of about its size. |
| 4 | A pipeline of large `GETSET`s got `OOM`. | Its own requests filled the room that its replies needed. | A command that brings a large value borrows only once. |
| 5 | Slow downloads give another client's write `BEHIND`. | Unsent replies hold the room, and a slow upload kept its turn. | Beside replies, a write may take all that the fixed costs leave, as the largest value does. A turn ends after 0.75 s. |
| 6 | A stopped small ship makes a depot refuse reads behind a backlog. | Fetched keys must fit every replica. | A dark replica bears 6,100 keys at least, up from 500. |

The limit of a value also refused two older reproductions that fit. It is now a sixth of what the cell's fixed costs leave. Values just under it took cells of 128 and 256 MiB to 122 and 235.

**Left of 5.** A write still waits if the budget cannot hold it beside the replies, as one of 12 MiB beside 24 MiB at a cell of 128.

**Left of 6.** A linked ship of 64 MiB still allows only 500 keys. With 4,500 it peaked at 90 MiB resident, of which about 50 are code, and so failed the reproduction of shortcuts-3.
Beside a stopped one, a depot read 5,334 keys. That ship then returned before their source, and peaked at 83 MiB resident, with 30 of its own afterwards.
A dark one must count too. It may return before or after the keys' source, which may go dark at any time, and the depot sees the same in both cases. In the first it must take all their knowledge, or never agree.
Withholding the range from it was weighed: its words would still carry all that knowledge, and a lost source would keep it behind for good.

**Tests.** `unfit::` in `links`, `memory::a_script_that_needs_much_memory_late_…` and `memory::a_value_is_exchanged_…` in `sessions`, and `loans::a_value_that_is_over_its_limit_…` and `loans::slow_downloads_…` in `replica`, and the mesh's `memories::the_homes_of_a_small_cell_…`.

**Expected to fail.** For 5, `memory::clients_that_do_not_read_their_replies_get_no_other_clients_write_refused` in `sessions`. For 6, the mesh's `memories::a_small_cell_that_is_linked_…`.
