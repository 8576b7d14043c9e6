# `verify` stopped at a dark ship

**Found by** a model tester, on real cells.

**How it showed.** A ship was cut off from the core, and its client port was in reach. `verify` ended with `NOREPLICA` and no report.

**Cause.** It listed each cell's keys with `SCAN`, which walks the whole cluster. The ship of its test held every key.

**Fix.** It uses `MESH SCAN`.

**Test.** `verify_reports_on_a_dark_ship_that_holds_only_some_keys` in `cells`.
