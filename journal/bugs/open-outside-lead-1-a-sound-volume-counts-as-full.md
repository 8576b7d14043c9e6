# A sound volume could count as full for good

**Found by** a model, as tester of 0.8.0, from the manual of `statvfs` and other stores' reports.

**How it showed.** By reading: a file system that makes inodes on demand may count none as free, and one with no limit counts no blocks. A cell there refused every write. No alert warned of inodes.

**Cause.** Each figure was taken at its word, and the status asked the kernel by itself.

**Fix.** `disk/src/volume.rs` reads the figures in one place. No size means that the room is unknown, a count below zero that none is free, and no free inode is checked by making a file. The status shows that same room.

**Tests.** `volume::tests` in `disk`, and `full_disks::a_volume_that_tells_no_size_takes_writes` in `cells`.

**Cost.** `disk_free_bytes` no longer counts the room that is kept for compactions.
