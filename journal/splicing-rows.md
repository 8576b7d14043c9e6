# Splicing rows, and a lighter codec

**Problem.** A new counter of a backlog cost a home 6.4 µs, where its parts add up to about 1. The merge took 1.9 µs to decode the row, merge it and encode it again. The link's codec took 1.0, the journals 0.45, and RocksDB 1.5.

**Decision.** Nearly always the merge rule leaves just the listed versions of an item. A *splice* checks that from the dots, copies the row's other items as bytes, and writes the listed ones between them.
It reads no payload. A key that needs more, such as one with concurrent versions of an item, goes through the cache.

The codec builds items where they stay, and knows the latest name without hashing it. A frame of 256 keys or more on a link with room keeps ring order, which spares both ends a sort.

**Gain by itself.** Single runs on a busy machine, with three homes of `--memory 256MiB`. Splicing took the merging thread from 2.3 to 1.5 µs a counter, and the ship, which shares its reader of rows, from 1.9 to 1.5.
The codec's part was not timed alone.

**The thread that writes back** is the limit with eight ships and a home of 4 GiB: 1.3 µs a counter, much of it in page faults of fresh buffers. So a bundle's rows go to the store with no sort, the journal's buffers are made at their size,
and an epoch that is mostly bundles ends at 16 MiB of them. Merges of different links share key locks, so each encodes its log entry before it takes them.

**Left.** Marks for the journal could be made by the merging threads, and large sorted batches ingested. Members of large keys still go through the cache.
