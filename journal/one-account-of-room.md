# One account of room on the disk

**Problem.** Each kind of writer had its own idea of what was free. Only a field cell's merges left room for compactions, and the rows of indexes and of a large key's order asked nobody.

**Decision.** `Replica::space` is what is free beside the store's upkeep, and all that adds data goes by it.

## Compactions

| option | why not |
| --- | --- |
| A larger reserve | The need follows the memory and the share of small values, not the disk. A disk of photos would lose the room for nothing. |
| RocksDB's `SstFileManager`, which puts off a compaction that does not fit | Its Rust binding lacks it. It also only puts off: a disk that had filled meanwhile could never compact. |
| Count what a compaction may copy as taken, and no more | Built first. A disk of 150 MiB kept 81 MiB free, and one with no room for a copy of its store could not refill after a repair. |
| **That, with levels that are fitted to the disk** | Chosen. One batch can be larger than such a level, so the flushed files count by their real size. |

The tables that a compaction has written so far count towards that amount. Otherwise each compaction would take its room twice, and make the disk full for its duration.

| the first option, with values of 600 bytes, one run each | values | free when full | least free | deletions taken | restarts |
| --- | --- | --- | --- | --- | --- |
| tmpfs of 150 MiB | 96,000 | 81 MiB | 17 MiB | 48,000 of 48,000 | 0 |
| ext4 of 20 GB with 1,200 MiB free | 650,500 | 749 MiB | 360 MiB | 325,250 of 325,250 | 0 |

## Wrong guesses

Each showed when three homes of 100 MiB filled with such values, and half were then given a deadline.

| guess | what happened | now |
| --- | --- | --- |
| Spares are a small share. | A table of 1 MiB is kept whole, so they doubled the store, and came after the writes had been let in. | They are smaller on a small disk, and leave the room for compactions and a field cell's own. |
| Removals only leave less to copy. | `PEXPIRE` rewrites its row. The disk went to 1 MiB, and nothing could be compacted again. | They may write a quarter of the reserve before each sweep, and beyond that must leave the room. |
| The first level with files is the one that flushes go to. | An idle store with only its last level counted as full with 53 MiB free. | RocksDB's own base level counts. |
| A compaction takes in at most 16 files. | RocksDB lets a file overlap 25, and a sweep ran beside its own compactions. | A file overlaps 12, and a sweep on a tight disk runs alone. |

## Derived rows

They can be made later, and a query or a rank is right without them. So they are *booked* like any write, but wait where a merge would. Refusing the frame in their place was not built: an index can be made long after its keys have come.
