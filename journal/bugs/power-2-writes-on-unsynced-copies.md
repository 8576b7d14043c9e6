# power-2: writes are acknowledged on copied files that nobody synced

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A folder was copied as the runbooks say, and the power failed within 30 s. All 500 new writes were gone.

**Cause.** A start synced only two folders and the log.

**Fix.** A start syncs all that is in the cell's folder, through `cellmesh_durable::sync_tree`. A trial found that a link to the folder itself then stopped the start, so loops are skipped.

**Test.** The tests in `power_loss.rs`, whose ship starts on a folder in which nothing is synced.

**Cost.** One sync for each file at a start.
