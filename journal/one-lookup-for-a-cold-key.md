# One lookup for a cold key

**Problem.** In [the full storm](the-full-storm-of-0.8.0.md), cold reads took a fifth of a depot. Once some reads went to the disk, each key that RocksDB's own cache lacked was [handed over](cold-reads.md).
So it was looked up twice, also if the page cache had it, and each hand-over woke the next of 32 threads. Those [waited for processors](threads-that-wait-beside-idle-processors.md) more than all others together.

## The least that it can cost

A key in the page cache needs a line of each sorted run's filter, a search of one index, and a copy, a checksum and the unpacking of one block. With nine runs that is about 25 misses of the processor's cache and one system call.
We reckon 6 µs. RocksDB takes 27 to 30 in the benchmark below, and a hand-over about half as much again. No function has a tenth of that.

## Options

| option | outcome |
| --- | --- |
| Hand every uncached key over, with no try | Not built. It is one lookup, but always a hand-over, for new keys too. By our count it wins only if over 40% of the lookups reach the disk. |
| Let the try read the page cache, with `RWF_NOWAIT` (chosen) | It had been ruled out, since RocksDB's C interface takes no file system. That is 60 lines of C++. The try keeps what it finds, and starts the disk's read for what it lacks. |
| Ask `mincore` or `cachestat` first | Not built. It is a second call, and takes a page that is still on its way for present. |
| Look a turn's keys up with one `MultiGet` | No gain: 22.3 µs each for eight, against 23.1 one by one, and 34 against 30 for a single one. Keys in a row find the code warm either way. |
| Readers that call each other one at a time, the last sleeper first (chosen) | Quick reads share a thread, and slow ones still get one each. It was not timed apart. |

Starting a read can itself wait, once the disk's queue is full. So while as many reads are out as there may be readers, a try stops at RocksDB's cache, as it did. A file system without `RWF_NOWAIT` hands over as before.
Payloads of over 64 KiB are always left to a reader. Patient reads still use `pread`, so damage is found and judged where it was.

## What it gained

`scripts/yardstick.py --core 3 --rate 20000`, on six processors of a machine with two to four runnable threads for each. The builds are `16b5d13c` and the same with this change, in turn.
A script dropped a fixed share of the stores from the page cache twice a second. The share of the time leaves out compaction.

| keys; memory; dropped | build | µs a request | commands' reads of the store, and readers: % of the time | readers' wait for a processor, µs a request |
| --- | --- | --- | --- | --- |
| 7 million; 384 MiB; a tenth | before | 148, 172, 175 | 26, 30, 29 | 157, 186, 148 |
| | after | 138, 144, 141 | 18, 18, 19 | 2, 4, 3 |
| 4 million; 256 MiB; four fifths | before | 197, 207, 194 | 40, 43, 42 | 560, 709, 698 |
| | after | 186, 183, 166 | 31, 36, 33 | 72, 117, 111 |

The last column lacks threads that ended during a run, and more of them end now: up to half of the readers' time is missing there. The other two columns have them.

One cell of 256 MiB with 2 million keys took this many µs of processor time for a `GET`:

| case | before | after |
| --- | --- | --- |
| one cached key, in pipelines | 1.5, 1.3, 1.3 | 1.5, 1.4, 1.2 |
| all in the page cache | 22, 18, 18 | 18, 19, 19 |
| all dropped ten times a second, one client | 157, 217, 163 | 137, 220, 127 |
| the same, 50 pipelines | 55, 51, 50 | 43, 48, 44 |
| the same, values of 100 KB | 285, 275, 300 | 270, 295, 370 |
| the same, and each `pread` takes 5 ms: requests a second of 32 clients | 4,115, 4,201, 4,028 | 4,056, 3,996, 3,940 |
| and meanwhile a cached key's slowest read, in ms | 3.6, 5.3, 3.4 | 1.4, 0.7, 0.9 |

That slow disk was a shim. One whose own queue is full was not tried.

## Where RocksDB spends the rest

A small program read copies of one store in turn, after emptying the processor's second cache each time. The store had 6 or 12 million rows like the storm's, in nine runs, and was in the page cache. These are medians of 2,000, in µs.
Its plain case took 27 to 30 and 11.5 to 13.5, so each row has the change beside its own plain case. **None of these is in the product.**

| change | a key that is there | one that is not |
| --- | --- | --- |
| no counting of statistics | −0.2 | +0.2 |
| the clock cache | −1.5 to +0.4 | −0.4 to +0.5 |
| interpolation search in the indexes | +1.8 | +0.7 |
| data blocks are not cached, which the option ties to filters and indexes | −2.2 | +0.7 |
| whole filters and indexes for flushed files only | −1.5 | −2.4 |
| all partitions pinned | −2.1 | −1.7 |
| partitions of 32 or 128 KiB | −2.8 or −1.3 | −2.7 or −2.1 |
| partitions of 128 KiB, pinned | −5.8 | −4.1 |
| whole filters and indexes, pinned | −9 to −10 | −7 to −9 |
| whole ones that the cache cannot hold | **+745** | **+696** |

Whole filters would save about 3% of a depot. They take 1.6 bytes a key, or 240 MB of a depot's 660 for the store, and a burst of writes can give memtables most of the rest.
Pinned, they then pass the budget. Unpinned, each lookup reads megabytes just when the depot is busiest, and so it does after `--memory` is lowered. Partitions of 16 KiB already cost a small cache more than they gain.
We had expected the flushed files to cost most, since they are the most. The three deep runs do, whose partitions are never in the processor's cache.

## Left as it was

- **A key on the disk is still looked up twice.** With four fifths dropped, the second lookup was about 8% of the time. A reader could wait for just the page, and leave the rest to the thread whose caches are warm.
- **A merge of eight or more cold keys begins with a walk,** which reads a block of every run before it gives up on scattered keys. That was about 1% on the yardstick, and the full size has smaller windows.
- **Compaction** takes 0.85 µs a row, with no function over 6%. A search within blocks in place of their hash index, and larger partitions, did not change that. By our count the calm needs 2 to 4% of a depot, so the profile's 6.5% may include its moves.
- **Storing keys** took 17 µs a copy among three depots. Commands were 24% of that, of which lookups 7, sending and merging backlogs 26%, compaction 13%, write-back 8%, the log 6%, and listing changed keys for ships 5%.
