# utools-6: a disk that has room again stays full

**Found by** testing the operator's tools, and by `bad_disks::a_home_that_fills_up_while_merging…` once the log wrote [each block twice](storage-6-a-bad-log-block.md).

**How it showed.** Another program filled a disk to its last byte for 22 s. With 3.9 GiB free again, the cell refused writes until it was restarted, in 8 of 10 runs. And a small disk
stayed full of log, beside a store that had no room to take it.

**Causes.** RocksDB resumes only while no flush is under way, and one that fails rests for a second. Since [disk-10](disk-10-a-full-disk-stays-full.md) the cell asked for a flush twice a second.

The log grew as long as its next segment fitted, and was freed only once one fitted again.

**Fix.** A flush first asks with an empty write whether RocksDB has stopped. The log starts again with small segments as soon as the disk has less room than its next two and all that the store has yet to take.
It makes the small spare before it deletes the large ones. Clients' writes wait meanwhile: the first version let them go on, and on a busy machine the log then met
a disk with no byte free, so that `a_full_disk_refuses_writes…` got `UNCERTAIN`.

**Tests.** In `cells`: `bad_disks::a_store_that_met_a_disk_with_no_byte_free_takes_writes_again_once_there_is_room` and `bad_disks::the_log_does_not_take_the_room_that_the_store_needs`.

The crates of `a_home_that_fills_up_while_merging…` now fit its disk, which had been filled by the log. Its filler takes 24 MiB more, so that the disk fills as before. The load, the limits and the room at the end are the same.

**Cost.** A disk that is nearly full flushes more often, and writes wait for those flushes.
