# Undelete revived a key that was deleted before all backups

**Found by** a model tester, on real cells.

**How it showed.** A list's only job was popped while a depot was stopped. Then all depots were backed up. Undelete brought the job back from the stopped one's backup.

**Cause.** `Archives` merged only the backups that show a key, and left out those that had seen it go.

**Fix.** All backups that cover a key are merged. If nothing is left, the key is listed as `deleted in another backup`. One that lacks the key is left out only beside another of the same cell that shows it, since whoever gives Monday's and Tuesday's wants what went between them.

**Cost.** A backup from after the mistake now keeps the keys of other cells' backups from coming back. They are listed, and `--before` passes over it. What the backups hold cannot tell that case from a depot that was behind.

**Test.** `transfer::undelete::a_job_that_was_popped_before_all_backups_stays_gone` in `cells`.
