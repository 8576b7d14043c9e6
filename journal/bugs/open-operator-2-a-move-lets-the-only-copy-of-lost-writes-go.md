# A backup deleted the only copy of lost writes once their slot had moved

**Found by** a model, as tester, on real cells.

**How it showed.** A cell backed up an unsent write and lost its disk. The backup was kept, until the slot moved away.

**Cause.** Backups were compared only in the ranges that the cell still kept. Any other was taken for handed over, also by a disk that never had the writes.

**Fix.** A range counts as handed over only if the later backup's disk continues the earlier one's: the same name, no less progress, and no new restore or damage. Otherwise only what a home had confirmed counts as safe. Going by confirmations alone was rejected: it keeps each backup of a dark ship that later releases a tag.

**Test.** `backups::a_backup_with_unsent_writes_outlasts_their_move_only_if_its_disk_was_lost`.

**Cost.** A backup with writes in flight is kept needlessly if a new disk and a move both come before the next one.
