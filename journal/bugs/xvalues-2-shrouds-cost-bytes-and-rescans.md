# xvalues-2: the shrouds of small keys cost link bytes and rescans

**Found by** the tester of values. It is the price of [wcore-1](wcore-1-a-refilled-key-shows-expired-members.md), and no wrong answer.

**How it showed.** A depot made 100,000 hashes with a deadline and deleted them while a ship was dark. The ship's return took 4.4 MB, where it had taken 0.33.
With all linked and 500 such keys a second for 200 s, a ship's link carried 3.1 MB for 1.9. Consumers of `MESH CHANGES` were given 182,000 keys for 99,100, and 3 or 4 rescans.

**Cause.** Each deletion leaves a shroud, which is a row. The first version kept those for any dark cell. The keeper lifts them in bursts, and each lift is a change and a removal.

**Fix, for the blackout.** A shroud waits only for a cell that may have had its deadline: `made_apart::a_dark_cell_keeps_only_the_shrouds_of_keys_whose_deadlines_it_has`.

**What stays.** The bytes and the second listing with all cells linked, and a rescan if one burst outruns the removals that a cell keeps. Leaving lifts out of the feed was not built.
