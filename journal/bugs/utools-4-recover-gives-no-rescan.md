# utools-4: keys vanish after `MESH RECOVER`, and the feed asks for no rescan

**Found by** testing the operator's tools.

**How it showed.** A slot was recovered while its only home was down. 22 of 100 keys were gone, and a mirror by `export --since` kept them.

**Cause.** Rescans went by `lost_disks`, and a recovery loses no disk.

**Fix.** A cursor also notes each recovery that the map shows, and asks for a rescan of its ranges once.

**Test.** `changes::a_slot_that_is_recovered_without_its_homes_is_to_be_rescanned` in `sessions` fails without the fix.

**A wrong first fix** went by the range's `wiped`, which any replica's new disk sets too. Each ship's new disk then cost a rescan, and `changes::a_ships_new_disk_costs_a_consumer_at_the_core_nothing` failed.
A recovery is now read from the heir's entry in the replica list.

**The second fix.** That entry goes when the slot moves on, and a newly listed heir's is not told from a first home's once another replica has had a new disk or was retired (vtools-1). `wiped` outlasts both. So a new `wiped` makes a
range suspect until it is next walked, and it is rescanned if its replica then lacks writes that the consumer was told of. That needs no new format of the map.
`changes::a_recovered_slot_is_rescanned_though_a_holder_gets_a_new_disk_before_the_next_call` and `changes::a_recovered_slot_is_rescanned_though_its_heir_is_listed_anew_before_the_next_call` fail without it.

**Cost.** 8 bytes of cursor for each recovery or new disk. A consumer gets a needless rescan if its first call after a ship's new disk goes to a replica that lags behind its last. A cursor of 0.4.0 gets one rescan for each earlier recovery.
