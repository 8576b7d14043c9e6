# power-3: `export` reports success before its file's name is on disk

**Found by** the list of known bugs of 0.3.0.

**How it showed.** After a power cut the file was missing, and the cursor had moved on.

**Cause.** The rename was never synced.

**Fix.** The file and then the cursor go through `cellmesh_durable::persist`.

**Test.** `power_loss::what_a_tool_reports_as_done_outlives_the_power`.

**Cost.** One more sync for each file.
