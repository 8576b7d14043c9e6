# shortcuts-3: a link that drops after many reads takes replicas past their memory

Found by the list of known bugs. **It is open.** The options in the table were weighed on paper, and the last was tried twice.

**How it shows.** A depot reads 41,000 keys ahead of a ship's backlog, and the ship goes dark. Depots with 256 MiB then peak at up to 446, and a ship with 64 MiB at up to 256.

**Cause.** 16 s after their source has gone, fetched keys are merged one by one, so that all replicas agree. So they are when their cell leaves the range (tcore-6). Each leaves two stretches of knowledge at every replica, of some kilobytes each.

| option | why not |
| --- | --- |
| Leave the keys on disk until the ship is back or retired. | Linked replicas would give different values for days, and for good if the ship is restored and attaches elsewhere. That trades memory for a wrong answer. |
| Count each fetched key against the limit of the range's smallest holder. | No cell knows another's memory. With a ship of 64 MiB, depots could fetch about 4,000 keys, and would refuse the rest. |
| Make a stretch cheaper, by sharing knowledge between its many copies. | This is the likely fix. It changes the type that every merge rests on. |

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
By the code, each write to the range also ends in a record and a frame for every stretch. So cheaper copies cannot be enough. A fix must keep such knowledge on disk, which is a redesign of every merge.

**Test.** The links' `ahead::a_ship_that_goes_dark_after_many_reads_takes_no_replica_past_its_memory` is expected to fail. It counts stretches, since the simulator has no resident size.
