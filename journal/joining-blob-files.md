# Small blob files are joined by writing their payloads again

## Problem

Each flush with a value of 1 KiB or more left a blob file and its spare, some 8,000 a day. RocksDB rewrites blob files only for their garbage, and new documents make none.
With 200,000 files, or 24 days, a start took 35 s and 298 MiB, and 100 requests a second took 22% of a core. Short tests under heavy load never showed it.

## Options

RocksDB's garbage collection empties only a prefix of the files, by age. The small files are the youngest.

| option | verdict |
| --- | --- |
| Collect when small files are many | It rewrites every older file too. To keep the count under N, the whole store is copied every N flushes. Not built. |
| Keep a small flush's values in its table (`blob_file_starting_level`) | The sweeps that look for garbage compact to the last level after nearly every flush, which would extract them again. Values would also share tables with pointers, which spares keep whole only while they are small. And an old store would not get well. Not built. |
| Compact only the first level with collection on | The C interface has no `CompactFiles`. |
| **Read the keys in the small files, and write their payloads again** | Chosen. One flush puts them in one file, and the small ones become garbage. It changes no format, and skips a damaged payload where a collection would fail. |

The rewrite holds the locks of batches and ingestions from its read to its write, 32 payloads at a time, so it cannot bring back what was replaced.
At least 8 files are joined at a time, and a file only with others that have three times its size. A model of 200,000 flushes keeps under 40 small files, and moves a byte under 6 times.

## Guessed wrong

**The first version freed nothing.** The replica keeps a snapshot of the store from each write-back to the next, and an idle cell has no next. The compaction kept both rows, and never came back to them.
A join now ends with an empty write-back. Its sweep waits until no older snapshot is left, and also rewrites the last level.

## Other costs of the count

| cost | now |
| --- | --- |
| A start synced each file in turn: 31 of those 35 s. | Beyond 2,000 files it syncs their file system once. Below that it does not, since that would wait for other programs' files too. |
| Looking for garbage took a hundredth of the time, once the tables of pointers were large, even if values were only added. | A thousandth while nothing is deleted. |

## An old store

One with 200,000 files, a quick build, cold caches and a crowded machine. One run each.

| after | blob files | the next start | memory | 100 requests a second |
| --- | --- | --- | --- | --- |
| the upgrade | 200,000 | 7.6 to 10 s | 273 MiB | |
| one minute | 104,000 | 20 and 28 s | 215 MiB | 42 to 45% of a core, as the joining goes on |
| 170 s | 86 | 3.6 s | 193 MiB | 10% |

The aim was a start under 5 s and 5% of a core after one minute, and that missed it for two reasons.

- **The joining waited for one cold file at a time.** Up to 16 threads now list the files' records, which leaves their pages for the reads that follow.
- **The manifest remembered the files.** RocksDB writes a new one only at six times the size of the last, so it still had all 200,000. Each flush copied it to its spare, and the next start tried to delete every file again.
  It is now written anew once it has grown by a quarter.

| one run each, on a copy of such a store with cold pages | joined within | the next opening of the store | memory | 100 requests a second |
| --- | --- | --- | --- | --- |
| before | 61 s | 1.7 s | 196 MiB | 10% |
| both | 24 s | 0.05 s | 82 MiB | 6% |

None of those 6% follows the files: it is the requests, the log, and a profiler on a crowded machine. The copy shared its files by hard links, which makes deleting them cheaper than it would be.
A start in mid-joining is still slow, and was not traced.

The first run on such a store joined only 5,000 files in a minute. It had asked `/proc` for the disk's size, by way of the pinned folder's parent, and so made files of 256 KiB.
