# A backup deleted the only copy of lost writes once their slot had moved

**Found by** a model, as tester, on real cells.

**How it showed.** A cell backed up an unsent write and lost its disk. The backup was kept, until the slot moved away.

**Cause.** Backups were compared only in the ranges that the cell still kept. Any other was taken for handed over, also by a disk that never had the writes.

**Fix.** A range counts as handed over only if the later backup's disk continues the earlier one's: the same name, no less progress, and no new restore or damage. Otherwise only what a home had confirmed counts as safe. Going by confirmations alone was rejected: it keeps each backup of a dark ship that later releases a tag.

That rule alone was too strict. In the week's script a busy depot was restored from its backup and lost a slot, and `undelete` then refused its folder.
So the range also counts as handed over if the cell has its own last writes of that backup again, unless a backup between the two has shown a lack.

**Test.** `backups::a_backup_with_unsent_writes_outlasts_their_move_only_if_they_were_lost`.

**Cost.** A backup is kept needlessly if its last write was unconfirmed, and a new disk and that write's move both come before the next one.

**Still open.** A cell may have sent later writes in other ranges, and none in this one. If its disk is lost and the range moves before the next backup, the earlier one is pruned.
