# core-4: two cells whose names share 20 bits of hash take each other's writes for their own

**Found by** testing the core.

**How it showed.** After a clean restart `ship-245` was listed as restored and its stock was held back, because `ship-584` had written. `MESH CONFLICTS` named the wrong one. About 4% of fleets of 280 cells have such a pair.

**Cause.** An actor has 20 bits of its cell's name.

**Fix.** A cell with such a twin on the map goes only by the actors that it remembers. It also writes under actors that have 8 more bits of its name, by which `MESH CONFLICTS` tells the two apart. Where those bits fit neither or both, it names no cell. `provision` refuses such a name only [for a new cell beyond loopback](known-19-claims-that-need-no-voucher.md).

**Test.** `disks::a_ship_does_not_take_the_writes_of_one_with_a_like_name_for_its_own`. `disks::a_conflict_names_its_writer_among_cells_with_like_names` has the conflicts.

**Cost.** Such a cell has one way fewer to notice a snapshot of its device, and 36 random bits in an actor where others have 44.

**Limit.** An actor from before its cell had a twin has no such bits. Its conflicts name no cell, or by a chance of 1 in 256 the twin.
