# storage-7: writes that damage takes are not reported

**Found by** the list of known bugs of 0.3.0.

**How it showed.** After a repair `lost_disks` was empty, and `WAIT 1` confirmed a write that was gone.

**Cause.** Damage only marked ranges for a refill.

**Fix.** The replica notes what it knew where it dropped rows. The cell is listed in `lost_disks` as `damaged`, and its `WAIT` gives 0 until that knowledge is back or the loss is accepted. After a gap in the log nothing bounds the loss, so only `MESH ACCEPTLOSS` ends it.

**Test.** `damaged_files::wait_confirms_nothing_after_damage_took_a_write_until_that_is_accepted`.

**Cost.** An operator must accept each damage that the spares did not mend. A link message changed.
