# power-7: `backup` and `restore` leave names unsynced

**Found by** the list of known bugs of 0.3.0.

**How it showed.** After "backed up" and a cut, the backup was gone. A cut in a restore could leave a part of the data and no mark.

**Cause.** Neither synced the folder that holds the new name.

**Fix.** Both use `cellmesh_durable::sync_name`.

**Test.** `power_loss::what_a_tool_reports_as_done_outlives_the_power`, and the test of a restore beside it.

**Cost.** A few syncs.
