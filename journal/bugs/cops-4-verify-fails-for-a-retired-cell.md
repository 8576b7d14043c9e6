# `verify` failed for a retired cell

**Fixed. Found by** a model tester, on real cells. 0.6.0 has it too.

**How it showed.** After the runbook for removing a depot or losing a ship, `cellmesh verify` exited with 1.

**Cause.** It wanted every cell of the cluster file, which no runbook edits.

**Fix.** It leaves out, and names, the cells that the latest map in reach has as retired.

**Test.** `leaving::verify_passes_without_a_retired_cell_and_not_without_a_stopped_one` in `cells`.
