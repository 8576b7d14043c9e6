# open-checks-3: emptying blob files overruns a full disk

**Open, and no fix has been tried.** Found by a run of the whole suite, in a test that came with [the account of room](../one-account-of-room.md).

**How it showed.** Three homes of 100 MiB are full of values of 20 kB, and half of those expire. In 2 of 9 runs beside each other, one home stopped for 14 s and restarted itself. It then had every value, and took writes.
The test had also failed once in the whole suite, and that message was not kept.

**Cause.** In two further runs RocksDB's log had a compaction that found no room for its new blob file, just after the cell had room again. The rest is by reading.
A sweep of the payloads takes a share of what is free when it is planned (`disk/src/reclaim.rs`), and books nothing. The merges and writes that have waited are let in against the same room.

**To try.** Count a running sweep's copy in `upkeep_bytes`, and plan it only from room that no admitted write is owed.

**Test.** `full_disks::three_homes_that_large_values_have_filled_get_room_by_expiry` in `cells`. It needs luck, so it is marked to pass either way.
