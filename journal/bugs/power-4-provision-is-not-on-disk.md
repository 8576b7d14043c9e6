# power-4: `provision` reports a folder that a power cut takes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** After success and a cut, the last cell's folder was back under its staging name.

**Cause.** The rename was never synced.

**Fix.** `cellmesh_durable::sync_name` follows it, and covers the folders made above it.

**Test.** `power_loss::what_a_tool_reports_as_done_outlives_the_power`.

**Cost.** A few syncs.
