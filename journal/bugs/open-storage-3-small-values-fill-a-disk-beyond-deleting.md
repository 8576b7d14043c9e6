# storage 3: a disk that small values had filled refused deletions

**Found by** a model, as tester of 0.8.0.

**How it showed.** A client set values of 600 bytes until it got `MISCONF`. `DEL` then got it too, and the cell restarted about every 20 s, in 6 of 6 runs.

**Cause.** A compaction copies up to 16 memtables of tables, which is more than the reserve. Only a field cell's merges left room for that. The compaction failed, which stops
RocksDB's writes, and each restart began it again.

**Fix.** `Replica::space` takes that room off what is free, so every write, merge, fill and log segment leaves it (`replica/src/reserve.rs`, `disk/src/upkeep.rs`).
Removals may use it a little at a time, and no compaction starts that does not fit. See [the decision](../one-account-of-room.md).

**Tests.** `full_disks` in `cells`.

**Cost.** A disk counts as full sooner, by up to a sixteenth of its size, at least 20 MiB, and at most about 600 MiB with the default memory. A disk of under 10 GB has smaller memtables.
On a full disk, removals in bulk wait for sweeps, and new tables may go without spares.
