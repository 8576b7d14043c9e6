# core-4: two cells whose names share 20 bits of hash take each other's writes for their own

**Found by** the tester of the core.

**How it showed.** After a clean restart `ship-245` was listed as restored and its stock was held back, because `ship-584` had written. `MESH CONFLICTS` named the wrong one. About 4% of fleets of 280 cells have such a pair.

**Cause.** An actor has 20 bits of its cell's name.

**Fix.** A cell with such a twin on the map goes only by the actors that it remembers. **Still open:** `MESH CONFLICTS` can name the twin, since telling them apart needs a wider actor in every stored dot. Having `provision` refuse such names was rejected, as it would stop cluster files that work today.

**Test.** `disks::a_ship_does_not_take_the_writes_of_one_with_a_like_name_for_its_own`. `disks::a_conflict_names_its_writer_among_cells_with_like_names` is expected to fail.

**Cost.** Such a cell has one way fewer to notice a snapshot of its device.
