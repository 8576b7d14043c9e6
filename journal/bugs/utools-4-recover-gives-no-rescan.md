# utools-4: keys vanish after `MESH RECOVER`, and the feed asks for no rescan

**Found by** the tester of the operator's tools.

**How it showed.** A slot was recovered while its only home was down. 22 of 100 keys were gone, and a mirror by `export --since` kept them.

**Cause.** Rescans went by `lost_disks`, and a recovery loses no disk.

**Fix.** A cursor also notes each recovery that the map shows, and asks for a rescan of its ranges once.

**Test.** `changes::a_slot_that_is_recovered_without_its_homes_is_to_be_rescanned` in `sessions` fails without the fix.

**Cost.** 8 bytes of cursor for each recovery. A cursor of 0.4.0 gets one rescan for each earlier recovery.
