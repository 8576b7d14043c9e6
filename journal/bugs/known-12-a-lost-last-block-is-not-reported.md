# known-12: an acknowledged write was lost with no report

**Fixed. Found by** a model reviewer, in the list of 0.6.0's known bugs. 0.5.1 did not have it.

**Showed as** a cell that started as if whole without its last commit, if power had failed and both copies of that block then read as zeros or as their old content.

**Cause.** 0.6.0 made [one sync a commit](../one-sync-a-commit.md), and left `progress` in the page cache. Such a block then leaves the same bytes as one that was never synced.

**Fix.** Each commit syncs `progress` after its block, and before its replies. No single sync can do: whatever it covers may reach the disk in any order, so a mark under it could not tell a lost block from a torn one.

A failure to save `progress` had always been ignored, which lost the report in the same way. It now fails the commit, like one of the block's own write.

The marks in the sectors stay. They still show damage to a last block that 0.6.0 wrote, or whose `progress` is lost too.

**Limit.** A disk that loses both copies and takes `progress` back as well is an old disk, which only other cells can notice.

**Test.** The replica's `commits::a_last_block_that_is_lost_with_the_power_is_missed_though_it_reads_as_never_written`. It replaces one that asserted the single sync.

**Cost.** These are medians of three rounds of `redis-benchmark -t set` at one cell with two threads, on a crowded machine with ext4 on a virtual disk. Rounds differed by up to five times, and the two programs may not have had the same profile.

| load | writes a second, before | after | median wait, before | after |
| --- | --- | --- | --- | --- |
| 1 client | 1,400 | 890 | 0.6 ms | 0.9 ms |
| 50 clients | 24,000 | 12,000 | 1.3 ms | 3.4 ms |
| 50 clients, pipelines of 16 | 263,000 | 174,000 | 2.8 ms | 3.7 ms |
