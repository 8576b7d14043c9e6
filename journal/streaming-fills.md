# Filling a new home with stored rows

**Problem.** A move was a sweep from one home. Each item was decoded, put in a frame, logged twice, cached and encoded again. That took
13 to 16 CPU seconds for a GB of documents, where reading, sending and writing the rows should take about 1.5.

**Choice.** A range of which the new home knows nothing is reserved, so that no frame or command touches it. Its rows can then be copied
as they are, but for the numbers of their actors. [The manual](../docs/sync.md#filling-a-new-home) gives the rules.

| option | verdict |
| --- | --- |
| Copy whole files | Blob files mix all ranges, and rows name actors by a local index. |
| Rows in a sweep's batches | Receipts and credit would come free, but only one home would send, and its windows would wait for each ingestion. Not built. |
| Rows through the memtables | Atomic at no cost, but one thread flushes, and clients' write-backs wait behind it. Not built. |
| Sorted files, asked for on a lane of their own | Chosen. Payloads land in tables, so a later compaction writes them once more. |

RocksDB's C interface ingests into one table at a time. A flushed marker therefore commits the files, and a start finishes what it lists.
An ingestion costs a flush and several syncs, so ranges under 1 MiB stay with frames, after one more round trip.

| one run each; four cells on 4 cores of a busy machine, no link-time optimisation | time | CPU of all cells | clients' p99 |
| --- | --- | --- | --- |
| 400 MB of documents | 1.4 s | 5.5 s a GB | 9 ms |
| the same, from stores that are not in the page cache, beside other tests | 3.4 s | 12 s a GB | 10 ms |
| a million counters | 1.9 s | 2.9 µs a key | 12 ms |
| the same, while a storm of other cells took all processors | 15.4 s | 6.5 µs a key | 11 s |

The times include the changes to the map and the handover, and the CPU includes the clients' requests. Later compactions are not counted.
Larger moves were not timed.
