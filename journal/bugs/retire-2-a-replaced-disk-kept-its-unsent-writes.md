# retire-2: a ship with a new disk could not be retired without `FORCE`

**Fixed. Found by** `leaving::an_upload_that_ends_after_a_crash_…`, which failed now and then on a busy machine.

**How it showed.** `MESH RETIRE` said that the ship had writes that no other cell has, however long one waited.

**Cause.** A home tells the fleet that it lacks some of a ship's writes, and takes that back at a later reading of what the ship has confirmed. A new disk ends those readings.
If it then synced with another home, the first one never took its word back.

**Fix.** A home takes it back when the map announces another disk. Writes that went with the old one are listed as lost, as before.

**Test.** `calls::what_a_home_lacked_of_a_replaced_disk_…` in `mesh`. The cause was found by reading. The test on real cells did not fail again in 15 runs before the fix, so that it had this cause is likely and not shown.
