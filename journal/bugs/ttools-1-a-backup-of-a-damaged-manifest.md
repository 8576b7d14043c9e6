# ttools-1: `backup` of a running cell copies a damaged manifest, and reports success

**Found by** testing the operator's tools, in trying to break the fix of [disk-3](disk-3-a-backup-of-a-flipped-bit.md).

**How it showed.** After one flipped bit, the backup had 100 of 300 keys. `backup`, `export --backup` and `restore` all exited 0.

**Cause.** A manifest is cut at its first bad record, and the log then fills or shows the gap. A checkpoint has no log.

**Fix.** A store with rows whose manifest had to be cut, and that has no log, counts as damaged. That covers earlier backups too.
At first an empty log counted as none. The power-loss script showed that a cut in a cell's first start was then reported as damage, so it goes by the log's folder.

**Test.** `bad_disks::a_backup_of_a_running_cell_with_a_damaged_manifest_is_not_reported_as_done` fails without the fix. `damage::a_torn_manifest_is_damage_in_a_checkpoint_but_not_after_a_first_start` has both sides.

**Cost.** None.
