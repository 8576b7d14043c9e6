# A backup of a stopped, empty cell deleted the good ones

**Found by** a model tester, on real cells.

**How it showed.** `backup --keep 1` after a lost disk deleted the only copy of 1,000 keys.

**Cause.** Only a running cell was asked whether it was filled.

**Fix.** The copy itself is asked. That is not enough, since a cell can be filled and still lack writes, as after `RESTOREVOTERS` or a restore of an older backup. So each backup's knowledge is compared with the earlier ones', and its manifest lists those that have writes which it lacks. They are not pruned.

**Test.** `no_backup_of_an_emptied_cell_replaces_the_good_one_whether_it_runs_or_not` and the next in `cells`.
