# The store follows the log by epochs, from the cache

## Problem

The starting design has the store take every synced record, in order. RocksDB costs about 2 µs a row for the memtable,
the flush and the first compaction, and the whole budget for a pipelined `SET` at twice Valkey's rate is 4 µs. The load
is skewed, so most of those rows are overwritten within milliseconds. Yet each batch must show every key, and the
knowledge, as of one place in the log: a row that is newer than its knowledge reads as a write that nobody made.

## Options

These were counted on paper. Only the last was built.

| option | cost for each write | what goes wrong |
| --- | --- | --- |
| One row for each item, written blindly from the log | a row | Loading a key is a seek instead of a lookup, and a miss cannot use the Bloom filter. |
| Coalesce deltas from the log, then read, change and write each row | a decode and a table lookup | A store read for each distinct key, although the cache has it decoded. |
| Put the key's whole state in each record | a copy of the key | 280 runs are copied for each increment of a hot counter. |
| Epochs: end one in all shards at one place in the log, then encode each changed key from the cache | a flag | Somebody may change the key before it is encoded. |

## Decision

Epochs, with one rule: whoever opens a key that changed before the cut encodes it first. The cut itself holds all 1,024
shard locks for some microseconds. It lets go of them all when one is busy, so a slow command delays the cut and
nothing else.

With 100,000 keys at zipf 0.99 and 256-byte values, the write-back and all of RocksDB then take 0.3 µs of each `SET`.
With a new member in each `SADD` nothing coalesces, and they take 1.6 µs.

The price is that the store lags by up to two seconds. A sweep needs rows and knowledge that agree, so a snapshot of a
span that has changed forces a write-back. `SCAN` and the scan of a swept frame lay the changed keys over the store.

## What went wrong on the way

- **The cache outgrew its budget.** Each shard evicted from itself, and a large key shed units only when it was unused
  or took an eighth of the cache. Under zipf the thousand busiest hashes are neither. Under `HSET` the process reached
  1,427 MiB with `--memory 1GiB`, while it evicted every cold key. One hand now goes round all shards, and each unit
  has its own bit for use.
- **The rest of the excess was not the cache.** RocksDB on glibc's allocator held 375 to 760 MiB for a budget of 256,
  since one batch overruns a memtable and freed blocks stay in each thread's arena. It now shares mimalloc, and its
  memtables are charged to the block cache. A busy cell also has about 150 MiB that no budget scales, which mattered
  only once `--memory 256MiB` was tried.
- **Every flushed file was rewritten at once.** A test that copies a live folder failed because a file vanished. The
  first guess, a harmless late deletion, was wrong: the next failure was missing data. `strace` showed a compaction of
  each new file. Releasing a snapshot marks files that overlap no other, and each write-back releases one.
  `bottommost_file_compaction_delay` ends that.
- **Blob collection moves the oldest quarter of the blobs in every compaction, garbage or not.** It is now on only while
  two fifths of the blob bytes are garbage.
- **RocksDB computed CRC32C in software**, 14% of the processor for 4 KB values, because its crate passes `-msse4.2` only
  when Rust's target has it. `.cargo/config.toml` passes it.

The last two and direct writes to the log took 4 KB `SET`s in the engine from 142,000 to 213,000 a second, on a shared
machine.

## Merges

A sweep's keys first stayed in the cache like any others. They pushed out the hot keys, and the one thread that merges a
link paid for each eviction. They now leave as soon as they are stored, unless a command has used them. With a copy of
the frame removed as well, that thread went from 2.4 to 1.4 µs an item, and the receiver's peak from 540 to 288 MiB.

Under overload, keys that were read ahead and then written cut the knowledge into thousands of stretches. Each write
raised the cell's own entry over all of them, with one history record for each, and that took 40% of the processor and
fed the backlog. In such a range a write is now published over its own stretch, and over the rest at the next cut.
Publishing fell from 30% of the profile to 9%.
