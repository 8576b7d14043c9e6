# Restore took the backup of an empty cell

**Found by** a model tester, on real cells.

**How it showed.** It restored 0 of 1,000 keys with no warning, though the good backup lay beside it.

**Cause.** Only damaged backups were passed over.

**Fix.** A filling cell's backup that lacks writes of an earlier one is passed over. If a filled cell's does, the tool fails and names both. Passing over every unfilled backup would lose the latest writes of a cell that was only taking on one more slot.

**Test.** `no_backup_of_an_emptied_cell_replaces_the_good_one_whether_it_runs_or_not` and the next in `cells`.
