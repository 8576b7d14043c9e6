# space-1: one small file too many

**Fixed.** `space::a_trickle_of_values_leaves_few_files_and_the_large_ones_in_peace` in the disk's tests failed now and then, with 21 files in round 86 where it allows 20. No value was wrong.

**A wrong guess** was that a join comes late, since its count of files includes those that wait to be deleted. A log of each step showed that the join came in time, and that its 11 emptied files then stayed for good.

**The cause,** by RocksDB's source and the order of our calls:

1. A join wrote the payloads again and flushed them. Only then did the replica let go of its snapshot.
2. That flush could start a compaction, which saw the snapshot, and so kept the old rows beside the new.
3. The sweep that was to drop the old rows uses `ForceOptimized`, which skips every table that is opened after the sweep has begun. If that compaction was slow to open its output, the sweep did nothing, and no other was due.

The snapshot now goes before the flush. `Force` would do too, but compacts everything twice. A long reader's snapshot can still keep the files until the next join's sweep.

| build, 7 runs at once of each on five busy cores | runs | a join's files stayed | the test failed |
| --- | --- | --- | --- |
| before | 270 | 5 | 2 |
| after | 264 | 0 | 0 |

The test is unchanged.
