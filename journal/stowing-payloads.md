# Stowing a backlog's large payloads

**Problem.** A returning ship's documents went to each home's log twice, then through a memtable to a blob file: 1.8 bytes on disk for each byte of documents.
400 MB/s to three homes would need 2.1 GB/s of a disk that gives 0.8. Clients' commits waited behind those bytes, for a p99 of over 500 ms on a quiet machine.
The roofline is one write of each squeezed payload, or 0.55 bytes.

**Decision.** A payload never changes, so it can reach the store before its merge. A receiver gathers the batches of a fast backlog until they have some megabytes of large payloads, a *lot*.
It writes those to one sorted file, each under its row's key and a number of its own, and the store ingests that. Nothing reads them yet. The merge then *adopts* each by naming its number in the row, and logs only that.

| option | result |
| --- | --- |
| Ingest rows, payloads and knowledge together, as a fill does | The keys are served meanwhile, so the files could hide a write unless they were locked through several syncs. History would lack the merge, so other homes would sweep and subscribers miss it. Not built. |
| Log no payloads, and confirm after the store's next flush | A client's saved write could build on a merge that a crash takes back. Not built. |
| Write payloads ahead under their ordinals | A client that makes the same key, or the replay of an older deletion, would overwrite them. Not built. |
| Write them ahead under unique numbers (chosen) | No key is locked for the file. Epochs, journals, history and confirmations are as they were. A row grows by 9 bytes. |

| hazard | answer |
| --- | --- |
| A crash before the store has the merge | The replay reads the payload by its number, and writes back by the bytes that it has so read. Going by those of the log, it took 325 MiB of 256. If damage has taken it, it is a lost value, which other cells are asked for. |
| A payload that is never adopted, since its key was cached or its link was cut | The next batch deletes it. After a crash, the lot's note says where to look. |
| A dropped range | It ends adoption from all open lots. None is begun until the drop is flushed, since its replay would delete the payloads. |
| Another link with the same versions | It adopts [only once the file is in](bugs/merges-17-a-payload-is-adopted-before-it-is-stored.md). |

Payloads still go by the log if they come at less than 25 MB/s and none queue, if they are over 512 KiB, or if their key is cached or large.
So does a lot among whose keys the store has unflushed payloads. RocksDB would flush all tables for it, and at a busy depot those small files piled up until it stalled all writes.

**Passing on.** A home passes the merged frames on with the same payload bytes, and codes only their names and dots anew. A lot is nearly all that a small cell's history holds, so the next home's link fell out of it and swept 44 to 70% of the backlog.
Those sweeps came out of order, which made files overlap and be compacted. That link now reads history at once while lots come, and the next lot waits for it, though never so long that the backlog falls under 25 MB/s.

**Gain of each by itself.** Single returns of 400 to 1,000 MB of documents to three homes with `--memory 256MiB`, on a machine with two to three times as many runnable threads as processors.

| | disk bytes for each byte, at a home | swept again by a relay | clients' p99 |
| --- | --- | --- | --- |
| before | 1.8 | 33 to 41% | 31 and 137 ms |
| stowing | 0.94 to 1.31 | 44 to 70% | 103 ms |
| and passing on | 0.75 to 1.09 | 0 to 1% | 14 and 15 ms |

CPU time varied twofold with the machine's load. In the one pair of runs in a row, it fell from 42 to 35 s a GB, and the rate rose from 61 to 93 MB/s.

**Guessed wrong.** Adopting merges take so little of the log that their publication waited for a beat. It is now due at once.

**Overlapping.** A lot takes about seven syncs, which were 45% of a receiving link's time. Its file is now written on another thread, while the link merges the lot before it and unpacks the next.
A home of 256 MiB peaks at 5 to 15 MiB more. The gain by itself is not known. Two pairs on a busy disk gave 225 and 111 MB/s against 96, and 140 against 96.
On an idle machine it was only 323 against 307, but that build also had [long gaps between commits](spacing-commits.md), for which each lot waited.
Batches three times as large saved about 5% of the CPU time for 12 MiB more, and were not kept.

**Left.** Each hop copies a payload four times. Among documents that a small home already holds, each lot is compacted by itself, which takes a sixth of that home's time for the relief mix. A sender spends nearly half of its time in RocksDB's reads of single blobs.
