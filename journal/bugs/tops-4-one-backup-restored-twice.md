# tops-4: depots that are restored twice from the same backups issue stock twice

**This is open.** It is a wrong answer.

**Found by** the tester of operations.

**How it showed.** Every depot was restored, added 40, and took them. One ship had heard of the addition, and another of the take too. With both dark, the depots were restored from the same backups again.
The first ship returned, a depot issued its 40 again, and the total ended at -40, in 6 of 23 runs. With backups from after the first restore, it was held back in 7 of 7.

**Cause.** A term is a version of the map, and both restores number their maps alike. So a home has the same purse in both lives. The returning ship makes it begin another term if the two are linked, but not if the stock reaches it through another home.

**Why it is open.** No fix was built. One to try: each founding of the voters starts at a branch of versions that is drawn by chance. All its voters must draw the same, and it changes which of two lost maps wins.

**Test.** `stock::homes_that_are_restored_twice_from_the_same_backups_do_not_issue_twice` in `mesh`, which is expected to fail.
