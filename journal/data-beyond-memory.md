# Work that followed the size of the store

**Problem.** Outside runs gave cells 20 to 40 times their memory in data, and little page cache. Nothing was lost, but several costs followed all the data.
The figures below are single runs of quick builds on three cores of a machine with one to three runnable threads for each processor. Trust their counts, and not their times.

## A backlog of small keys stalled the store

Backlogs were meant to wait at 18 flushed files, well before RocksDB slows every batch at 48. The check lay in the gathering of large payloads, so small keys never met it.
With 15 million counters at depots of 256 MiB, clients got 21,000 refusals. Links, courier files and shut keys now ask one rule, `Replica::holds_backlogs`.

| option | result |
| --- | --- |
| Wait for as long as the store is behind | Clients that keep it behind would stop a backlog for good, as they could stop large payloads. So 40 ms of each second are exempt. |
| Give compaction its priority back meanwhile | A thread with no rights cannot. A backlog that waits leaves it the processors anyway. |
| Compact a backlog's flushes at 10 files in place of 4 | Four depots wrote 4.7 GB for 4 million keys in place of 5.7, in the same time. It leaves less room under the 18. Not kept. |
| A smaller first level for them, with 4 or 10 files | 5.4 and 6.0 GB. Not kept. |

That stall did not come again on three cores, with or without the rule, so only the simulator shows its effect. Nor is it why depots passed their memory:
with the rule and no stall, the same backlog took one to 272 MiB of 256, in a merge of six minutes. That was [its threads' empty pages](memory-budget.md#each-threads-empty-pages).

We had taken compaction for most of what a depot writes. It is a third. The log is nearly half, since each block is written twice.

## Compression kept a ship slow

A ship compresses its backlog until a link has carried 12 MB/s, which shows that it is not billed. With few processors, or a busy depot, compressing itself kept the rate under that.
Each document was then expanded, packed, unpacked and squeezed again. A round trip under 3 ms now also shows that a link is not billed, if it has been seen to carry twice the rate.

One return of 2.3 GB that was so caught took 60 s and 47 CPU seconds a GB, and with the rule 29 s and 36. Tests shared the first one's cores.
A ship that gets past the rate by itself gains nothing: `scripts/bench_cold_return.py --gigabytes 1` gave 70, 76 and 59 MB/s before, and 67, 67 and 70 after.

## What bounds a cold return

A GB of documents is 0.52 GB squeezed. The ship reads that once, three hops copy and encrypt it, and three homes write it and merge 265,000 keys. That is about 10 CPU seconds and 1.6 GB of writes.
A return of 2.3 GB of the relief mix took 36 s and 4.3 GB. No function has over 7% of the time.

| share of the time | part |
| --- | --- |
| 23% | compaction |
| 17% | merging |
| 14% | finding, packing and unpacking frames |
| 11% | reading payloads and writing lots |
| 9% | sockets and TLS |
| 11% | the log, write-back and flushes |

The largest waste is that a [lot](stowing-payloads.md) among documents that the home has already is written twice: RocksDB must compact it with their pointers, and then moves its payloads to a blob file.
Its C interface takes in no blob file. Lots under keys of their own would never overlap, but drops and fills find payloads by their rows' keys. So three homes on one disk of 0.8 GB/s cannot pass about 250 MB/s.

## Large keys

Each member of a staged piece was looked up by itself, up to three times on a cold disk. A piece's members are now read with one iterator and no lock, as small keys' rows were.
Two million members were then shut for 19 and 20 s at homes of 256 MiB, or 10 µs each, against 19 to 41. Two fifths of the rest is compaction, and a quarter write-back.
A start leaves the merge to the driver. The key is [still refused meanwhile](bugs/whole-1-a-large-key-is-shut-while-it-merges.md).

## Listings

A listing ran each key as a command, which looked its row up again, read its payloads and cached it. `Replica::glance` runs the same code of the types on the row that the walk has passed.
The types say which payloads that needs: none, unless a deadline has passed or a number's records are large. `SCAN` went from 28,000 keys a second to 414,000.

An exact count for `INFO` would need every merge, fill and drop to know whether a key exists, which depends on the time and on closings. So a store with over 64 MiB of rows is sampled, in 256 strata of equal size.
Skipping ahead by a multiple of each sample's size is simpler, but one large key in a sample would then hide all after it.

## Expiry

A keeper found expired keys by walking its ranges at 10,000 units a second, which takes over an hour at a real depot.

| option | fault |
| --- | --- |
| Walk faster | It reads the whole store every few minutes, for good. |
| An index of deadlines in the store | It adds a row and a deletion to each write of an expiring key, and fills, salvages and old stores would have to keep it right. |
| A calendar in memory, fed by write-backs and by the walk (chosen) | It is only a hint. Keys beyond its room, or from before a start, still wait for a walk. |

A pass over the calendar's keys deletes by the same settlement as a walk, and hands the keys that must wait to the walks. Among 1.6 million keys, 100 were deleted after 3 s. Among 5.3 million the first had taken 226 s.

## Left as it was

- **Cold fills and backups read several times what they use.** A blob file is one flush, so a piece of 32 MiB has some kilobytes in each of thousands, and the kernel reads megabytes ahead in each.
  Advising random reads cut a ship's reads from 3.2 times what it sent to 1.1, but its processor time rose by half against the depots'. Reading each file's run in one call needs a search in each file, which costs more than so short a run.
  Only blob files that each hold a narrow range of keys would help, and that writes all payloads once more.
- **Space.** Emptying the oldest files first copies at most 1.5 bytes for each that it frees. Its fault is the delay, which shows only while garbage comes about as fast as the disk copies.
  Saving 0.3 GB whole 26 times took a store of 3.4 GB to 1.12 times its size. Choosing files by their garbage would look up each of their records, which we reckon at 16 MB/s.
