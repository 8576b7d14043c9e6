# After a new disk, `restore` refused all later backups

**Fixed. Found by** a model tester, on real cells. 0.6.0 did not have it.

**How it showed.** A depot got a new disk, or a slot left it and came back, and nothing was lost. Each later backup said that the depot lacked writes of the one before that, which was never pruned. `restore` then asked for `--before`.

**Cause.** Backups were compared by their knowledge. A cell counts its own writes over all its ranges, so its entry can stand above its last write in a range, and above what any peer can give back.

**Fix.** Where the knowledge differs, the earlier backup's journals and rows must show a version or a removal that the later one has not seen.

**Cost.** Where the journal of writes has forgotten, that range's rows are read, up to the first such version. A lost removal that its journal has forgotten keeps no backup.

**Tests.** `backups::a_new_disk_that_has_lost_nothing_makes_no_earlier_backup_needed` and `a_backup_is_kept_if_its_cell_has_lost_only_a_deletion` in `cells`.
