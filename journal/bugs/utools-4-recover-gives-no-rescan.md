# utools-4: keys vanish after `MESH RECOVER`, and the feed asks for no rescan

**Found by** the tester of the operator's tools.

**How it showed.** A slot was recovered while its only home was down. 22 of 100 keys were gone, and a mirror by `export --since` kept them.

**Cause.** Rescans went by `lost_disks`, and a recovery loses no disk.

**Fix.** A cursor also notes each recovery that the map shows, and asks for a rescan of its ranges once.

**Test.** `changes::a_slot_that_is_recovered_without_its_homes_is_to_be_rescanned` in `sessions` fails without the fix.

**A wrong first fix** went by the range's `wiped`, which any replica's new disk sets too. Each ship's new disk then cost a rescan, and `changes::a_ships_new_disk_costs_a_consumer_at_the_core_nothing` failed.
A recovery is now read from the heir's entry in the replica list.

**Still open.** That entry goes when the slot moves on, and a newly listed heir's is not told from a first home's once another replica has had a new disk. A consumer that makes no call until then
gets no rescan. A field of its own in the map's ranges would close that, with a new format of the map. `changes::so_it_is_if_a_holder_gets_a_new_disk_before_the_next_call` is expected to fail.

**Cost.** 8 bytes of cursor for each recovery. A cursor of 0.4.0 gets one rescan for each earlier recovery.
