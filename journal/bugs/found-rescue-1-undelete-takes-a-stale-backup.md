# Undelete brought back a stopped depot's old values

**Found by** a model tester, on real cells.

**How it showed.** A depot that was down had the last nightly backup, so 300 keys came back as they were before its outage.

**Cause.** Backups were ordered by when they were copied.

**Fix.** Each key is merged from the backups. Taking the one that has seen most is not enough, since a cell that is cut off writes too.

**Test.** `a_later_backup_of_a_cell_that_was_cut_off_brings_no_old_value_back` in `cells`.
