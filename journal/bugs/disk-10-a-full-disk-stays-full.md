# disk-10: a disk that has room again stays full

**Found by** `bad_disks::a_home_that_fills_up_while_merging_holds_up_no_other_and_catches_up_once_it_has_room`, in about 1 of 15 runs on a busy machine.

**How it showed.** With 30 MB free, the cell refused writes for good. Its log held 48 to 64 MB, and its store could not be flushed.

**Cause.** The cell found out whether a spare log segment fits by writing it, twice a second. That filled the disk for a moment, and a flush of the store failed beside it. RocksDB then stays
stopped until much more is free than its flush needs. Once there was room, the spare took it first, so the store never went on and the log was never freed.

**Fix.** The cell asks how much is free before it makes a spare. After a full disk it flushes the store and frees the log before it makes one, and only then takes writes.

Flushing after the spare was made was tried first, and the test then failed more often: 26 of 114 runs.

**Tests.** That test, and `faults::a_disk_that_was_full_frees_its_log_before_it_takes_writes_again` in `replica`.

**Cost.** A disk counts as full up to 32 MiB sooner. Writes come back a flush later, or some seconds later if RocksDB had stopped.
