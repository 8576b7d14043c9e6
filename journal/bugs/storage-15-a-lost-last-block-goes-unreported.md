# storage-15 and X17: a saved write is lost, and nothing reports that

**Found by** the list of promises.

**How it showed.** Power failed within 100 ms of a write, and its log block was damaged too. The cell started without the write, and as if whole.

**Cause.** `progress` was synced only once the log had been quiet for 100 ms. Until then a damaged last block looked like one that a crash had torn.

**Fix.** The block has a [twin](storage-6-a-bad-log-block.md), so damage in one place loses nothing. But two bad stretches, or a lost file, can take both. So `progress` is synced before the replies.
It cannot share the block's sync: it might then reach the disk first, and each loss of power under load would count as damage.

**Test.** `faults::damage_to_the_last_block_is_not_taken_for_a_torn_write` now loses power at once, and fails without the fix.

**Cost.** A second sync for each commit, so a write waits about twice as long for the disk. These are medians of three rounds of `redis-benchmark -t set` at one cell, on a busy machine with ext4 on a virtual disk.

| load | writes a second, before | after | median wait, before | after |
| --- | --- | --- | --- | --- |
| 1 client | 763 | 450 | 0.74 ms | 1.66 ms |
| 50 clients | 19,400 | 12,000 | 1.5 ms | 2.9 ms |
| 50 clients, pipelines of 16 | 158,000 | 125,000 | 4.2 ms | 4.9 ms |
| 20 clients, values of 20 KB | 4,900 | 4,100 | 2.6 ms | 3.4 ms |

**Since then** 0.6.0 went back to one sync, and [that was undone](known-12-a-lost-last-block-is-not-reported.md).
