# tops-4: depots that are restored twice from the same backups issue stock twice

**Found by** testing operations.

**How it showed.** Every depot was restored, added 40, and took them. One ship had heard of the addition, and another of the take too. With both dark, the depots were restored from the same backups again.
The first ship returned, a depot issued its 40 again, and the total ended at -40, in 6 of 23 runs. With backups from after the first restore, it was held back in 7 of 7.

**Cause.** A term is a version of the map, and both restores number their maps alike. So a home has the same purse in both lives. The returning ship makes it begin another term if the two are linked, but not if the stock reaches it through another home.

**Fix.** A founding of the voters takes its generation and its branch from the time, so a later one numbers its maps above an earlier one. The purses of the first life are then older than the second restore, and held back.

A branch drawn by chance was rejected. If the first life's were the higher, its purses would pass for later than the loss of their home, and its reclaims would free that.

**Tests.** `voters_that_are_founded_again_from_the_same_map_go_on_above_the_last_founding` in `voters` fails without the fix. `stock::homes_that_are_restored_twice_from_the_same_backups_do_not_issue_twice` in `mesh`
failed while both foundings had one version.

**Cost.** After a founding, `map_version` has 15 digits or more. It fits a 64-bit float until 2094. The founder's clock must not have gone back to before the earlier founding, and the backups must not be of voters that were founded
several times within the last half hour.
