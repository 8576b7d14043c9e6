# The first level follows what a flush holds

## Problem

Storage work bounds both serving and merging. Counting each thread's time and written bytes showed where it goes. With
5 KB documents and `--memory 256MiB`, compaction took 19 µs a document, more than compressing and writing the documents
themselves (12 µs), although it moves only keys. Payloads fill a memtable after some 800 documents, so a flush adds 50 KB
of keys to each table, and every fourth flush rewrote a first level of up to 32 MiB. The first release had 512 MiB.

## Options

One run each, on 4 cores of an AMD EPYC virtual machine. Compaction alone, for each write, at a fixed rate:

| first level of items, of payloads | 5 KB documents | 64-byte values |
| --- | --- | --- |
| 32 MiB, 8 MiB | 19.3 µs, 1,759 B | 2.6 µs, 613 B |
| 4 MiB, 1 MiB | 9.7 µs, 831 B | 4.1 µs, 901 B |
| 1 MiB, 256 KiB | 9.6 µs, 790 B | 4.2 µs, 811 B |
| 4 MiB, 2 MiB, with payloads' keys not compressed and compacted at 16 files | 7.9 µs, 878 B | |
| 4 MiB, 1 MiB, the same at 8 files, and items at 8 files too | 6.8 µs, 801 B | |

So no one size suits both, and the store now picks one of two at each trim, by the share of payloads in what was written.
Under the relief mix with `--memory 1GiB`, going from 512 MiB to 128 or 64 took compaction from 12.4 to 4.3 and 6.4 MB/s.

## The wrong guess

For small keys the plan was to write less by compacting later. It does write less, and it costs more. With 30 million new keys:

| compaction | bytes for each key | compaction, µs | commands, µs | in all, µs |
| --- | --- | --- | --- | --- |
| leveled, at 4 files (kept) | 477 | 2.0 | 6.2 | 10.2 |
| leveled, at 8 files | 395 | 1.4 | 8.3 | 12.3 |
| the same, compressing only the last level | 424 | 1.3 | 7.8 | 11.6 |
| universal, at 8 files | 338 | 0.9 | 8.5 | 12.2 |

A write must know what it replaces, so each new key asks the filter of every sorted run, at about half a microsecond
each. Those lookups, not compaction, are most of what a new key costs in a large store. So large flushes are compacted at 4 files.

Two more changes made no difference that we could measure, and were dropped: RocksDB's
[clock cache](alternatives/clock-cache.patch) (10.0 against 10.2 µs a key), and a lower priority for the store's threads
(a probe's p99 under the relief mix was 1.6 ms before and 1.5 ms after, on the one machine that was steady). That came back [for machines that are full](cost-behind-the-command.md).

## Small flushes and dropped ranges

Under the relief mix a flush comes by the clock, every 10 s, and adds about 10 MB to a first level of hundreds. Each ingestion of a fill forces one more. And each dropped range was
compacted at once, which takes every flushed file along, and so all of the first level. In a storm of six depots, compaction took 7.6% of their time in the calm, and 24% while slots moved.

| change | gain | price |
| --- | --- | --- |
| Flushes of few rows, and under a twentieth of the store, are compacted at 10 files | The level is rewritten 0.4 times as often. | A cold read asks three more filters on average: 0.4% of a cell's time. |
| A busy cell with room compacts its dropped ranges together, after 5 minutes | One rewrite for all the moves of that time | Their space comes back that much later, unless writes stop or the free space is under a quarter of the store. |

These did not help, in one pair of runs each: the clock cache again (1.3% of the time either way), interpolation search in the indexes (1.3% against 1.2%),
and making a flush wait for each megabyte. A commit's p99 was 8.0 ms with no flush under way, 8.3 during one, and 8.6 with that wait, on a disk that other work shared.

## Deletions that rewrote a level

**Problem.** With 2 billion keys, each depot of the storm spent 0.4 to 1.1 processors on compaction, and with 20 million next to none. Our arithmetic for leveled compaction gave a quarter of that.
Its bursts began right after every second flush, and not every tenth, and each lasted about as long as a rewrite of the first level.

**Cause.** RocksDB marked each file with 2,048 deletions among 4,096 rows, or with 30% in all, and compacted it at once. A flushed file overlaps all of the first level, which was 512 MiB, or 19 million rows.
The [journals](journals-of-changes.md) delete their pages as they join them, and those rows lie side by side. A real cell with 37 million keys flushed up to 2,048 such deletions at a time, and a store four times as large has four times the leaves.
No small test could show it. A queue, a trimmed stream or expiry would have done the same.

These runs write synthetic flushes of that shape to a copy of that cell's tables, at a quarter of the storm's size and with the mark's limits scaled alike. One run each.

| items' tables | flushes | rows compacted for each written | ms of compaction for a flush | sorted runs that a read asks |
| --- | --- | --- | --- | --- |
| as before | 20 | 72 | 1,065 | 3.1 |
| no mark for the journals' deletions | 240 | 13 | 211 | 6.5 |
| and a first level of one memtable, in place of four (chosen) | 240 | 8.4 | 141 | 5.9 |
| a first level of half a memtable | 80 | 14 | 217 | 4.1 |

The mark stays for runs of deletions that grow with the memtable, since scans must step over those. Space now comes back by a sweep, once the deletions in all tables could hide 40% of them.
The first level is large only while items fill the memtables. It had gone by the share of payloads, which under the relief mix lay right at the border.

A read that finds nothing in the processor's caches takes 30 to 50 µs, of which each sorted run is 1.5 to 4. So the runs that the fix leaves cost back about a tenth of its gain.

| also tried | result |
| --- | --- |
| Filters in one piece, or in partitions of 64 KiB | Reads took 37 to 39 µs either way. |
| Levels five times apart, in place of ten | It only puts work off while the new level fills, and adds a run. |
| Universal compaction | Not tried. Its `compact_range` rewrites the whole table, which dropped ranges and full disks cannot afford. |

What is left is about 8 rows for each one written, at 0.55 µs each. No function has over an eighth of that.
