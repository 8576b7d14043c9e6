# Queries by field

An index kept by hand cannot be right here: after one merge of 1,000 shipments it had 34 false entries and 4 missing. So each cell derives
its own from its merged values, and none is sent. As RocksDB rows, 64 durable updates took about 1 ms, against 45 ms in tantivy.

| choice | why | instead of |
| --- | --- | --- |
| Rows are derived from the write-back's batch. | Commands, merges, couriers and replays all pass there, and a hot key is indexed once. Queries read the keys that are newer. | A hook in each way in, which the next new way would miss. |
| Any other way marks its range as unindexed, in the same batch. | One builder mends new indexes, fills and dropped ranges. A salvage copies no index rows, so they are built anew. | Cleaning up in the drop, whose batch would have no bound. |
| A record for each key gives its old entries. | The old document need not be read. A stamp of the dots under the indexed members spares the new one too, if an edit lies elsewhere. | Reading both. |
| A record holds all that its key may come to show. | Deadlines and closings change values with no write. A key with one future is judged from its record, and any other is read. | Timers that index keys again, which fail when a clock is set back. |
| Entries carry the key's short fields. | One condition is looked up, and the others, the order and the sums need no further read. A change rewrites all of that key's entries. | Intersecting lists, which costs the longest. |
| Only numbers and places are in buckets, 16 of them. | A tag's entries are in ring order already, so it takes one seek. A trial took 0.5 ms over 64 buckets, and 5.4 ms over 1,024. | Buckets for all. |
| A step hands back positions. | A key that changes between steps is judged once. | A cursor among terms, which such a key could cross. |
| Content follows in a second round, if there are many hits. | Forty cells would each send a page over a ship's link. If a key has changed by then, the query runs again with content. | Always one round. |

The alternatives were reasoned out, and not built.

## What measuring changed

| finding | change | gain by itself |
| --- | --- | --- |
| Runs of 300,000 documents timed out. The script gave a build 60 s, and polled `FT.INFO`, which read unindexed keys for a second at each call. The builder rests as long as a step takes, so it slowed twice over. | `FT.INFO` stops counting at the first large unindexed range. | Not timed alone. Its first calls in a build now take 1 to 50 ms. |
| Each path of an index passed over the document's text again: 23% of a fast merge's time. | One pass for each index. | The merge costs 1.9 times that with no index, from 2.4. |
| A range of numbers put every hit in a set, in case the key had two numbers. Lengths went through a general decoder. The asked cell took its own step before the others'. | A key with one number skips the set, lengths have a short way, and the steps run side by side. | Together, p50 of 100,000 hits from 52 to 28 ms for a range, and from 39 to 27 ms for a tag, in unpaired runs. |

What is left of a query is mostly RocksDB's iterator. The asked cell answers for all that it holds, which on six cells is half of the ring, so it is the slowest step.
With little memory, compaction of the indexes' rows was 40% of a load of new documents. A table of their own might lower that, and was not tried.
