# shortcuts-3: a link that drops after many reads takes replicas past their memory

**Fixed, but for homes that read in the same second. Found by** a model tester.

**How it shows.** A depot reads 41,000 keys ahead of a ship's backlog, and the ship goes dark. Depots with 256 MiB then peak at up to 446, and a ship with 64 MiB at up to 256.

**Cause.** 16 s after their source has gone, fetched keys are merged one by one, so that all replicas agree. So they are when their cell leaves the range (tcore-6). Each leaves two stretches of knowledge at every replica, of some kilobytes each.

**Fix.** A fetched key counts as its two stretches from the start, against the memory of each replica that shares it (`ahead/src/overlay/cuts.rs`). An answer that comes when the room is full is dropped, since thousands can be under way.
Field cells tell their `--memory` towards the core, which keeps a table of all on disk, and tells each what is smaller than itself (`mesh/src/fleet/memories.rs`). The map was not used for that, since it needs a majority.

**Cost.** Refusals. With the default memory the room fell from 200,000 keys to 62,000, and beside a holder with 64 MiB to 500.
A stretch was first reckoned at 6 KiB. Then 17,000 keys took a depot with 256 MiB to 261, in one run of a quick build.

**Several homes.** Each once counted for itself, so ships that went dark together added up at a replica of all their ranges. Core cells now tell each other their counts for each range (`mesh/src/fleet/cuts.rs`).
All together may take three times the room of one, since a stretch cost 1.1 to 2.7 KiB at a replica that had fetched nothing. No run on real cells has tried that.

**Left.** Homes that fill their room within the same second do not hear of each other in time. A smaller replica that joins later is not asked.
And each ship that is lost with the room full leaves an eighth more, which [shortcuts-2](shortcuts-2-a-lost-ship-ends-reading-ahead.md) needs.

| option | why not |
| --- | --- |
| Leave the keys on disk until the ship is back or retired. | Linked replicas would give different values for days, and for good if the ship is restored and attaches elsewhere. That trades memory for a wrong answer. |
| Divide a replica's room among the homes of its ranges. | Backlogs lie in a few tags. With 40 depots, each would refuse at a fortieth of the room. |
| Make a stretch cheaper, by sharing knowledge between its many copies. | It was tried twice. |

**Tried.** Copies of knowledge already share their blocks. A heap profile of the test below showed a copy at about 140 bytes a stretch. Half of all went to the samples for announcements, which are built anew and so share nothing.
The rest went to about six copies that the replica and each link raise by themselves. Letting the samples share what no backlog lies over took a ship with 64 MiB from a peak of 185 to 168, and the depot that read from 323 to 321,
in one run each. That was not kept. The six copies alone take over 64 MiB at 82,000 stretches, so a fix has to bound their number or merge whole runs of keys at once.

**Tried again.** Each span of a long knowledge was kept once in the process, which took a stretch of a copy from about 140 bytes to 32. A second step also built joins, meets and differences without a list of all stretches,
encoded knowledge one stretch at a time, and let the samples share their blocks. The list's reproduction read about 56,000 keys, in one run each on a busy machine:

| peak MiB | `--memory` | 0.5.0 | shared spans | and the second step |
| --- | --- | --- | --- | --- |
| the depot that read | 256 | 338 | 292 | 285 |
| the other depot | 256 | 248 | 228 | 218 |
| a ship that read nothing | 64 | 180 | 129 | 114 |

The reproduction still failed, and neither step was kept: they add an allocation to every stretch of every merge. The ship starts from 55 MiB, so 112,000 stretches may take 80 bytes each in all, and one span alone takes 112.
By the code, each write to the range also ends in a record and a frame for every stretch. So cheaper copies cannot be enough.

**Test.** The links' `ahead::a_ship_that_goes_dark_after_many_reads_takes_no_replica_past_its_memory`, which counts stretches, and the mesh's `memories::`.

**Expected to fail.** `small_cells::depots_that_read_in_the_same_second_share_a_small_cells_room` in `backlogs`. The test before it has the same six depots read one after another, and passes.
