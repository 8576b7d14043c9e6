# disks-3: the store went on calling a disk full that had room again

**Fixed. Found by** `make failed-calls`, and in its second form by reading RocksDB.

**Showed as** `MISCONF` until a restart, after one `ENOSPC` at a sync of the store's folder, or after a failed flush on a disk that then had under 30 MB free.

**Cause.** The cell left resuming to RocksDB. That does not resume after every call, and after none until a whole memtable would fit. The fix of [power-4](found-power-4-a-full-moment-in-a-fill.md) also waited for a flush to pass.

**Fix.** The cell asks the disk, by writing and syncing a nameless file of the size of its memtables. If that passes twice, 7 s apart, and the store still refuses, the cell starts itself again. RocksDB's C interface has no call to resume.

**Test.** `bad_disks::a_store_that_met_a_disk_with_no_byte_free_needs_no_room_for_a_whole_memtable`.
