# open-checks-3: emptying blob files overruns a full disk

**Mended.** Found by a run of the whole suite, in a test that came with [the account of room](../one-account-of-room.md).

**How it showed.** Three homes of 100 MiB are full of values of 20 kB, and half of those expire. In 3 of 21 runs beside each other, one home stopped for about 14 s and restarted itself. It lost no value in the runs that were looked at.

**Cause.** In two further runs RocksDB's log had a compaction that found no room for its new blob file, just after the cell had room again. The rest is by reading.
A sweep of the payloads took a share of what was free when it was planned (`disk/src/reclaim.rs`), and booked nothing. The merges and writes that had waited were let in against the same room.

**Fix.** What a sweep has yet to copy counts in the store's upkeep. It keeps that room first, then has the next write look at the disk again, and leaves out what earlier writes have booked.
Afterwards none of 64 runs failed, four or five at once on four processors.

**Cost.** A nearly full disk counts as full from a sweep's start, and no longer only once the copy has been written. A sweep of several steps takes each to copy an even share, so an uneven one may keep too little.

**Test.** `full_disks::three_homes_that_large_values_have_filled_get_room_by_expiry` in `cells`, which is no longer marked. Without the fix it fails only now and then.
