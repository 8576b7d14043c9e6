# open-operator-5: the jobs of a lost pop stay away once both of their homes were removed

**Fixed. Found by** a model, as tester, on 0.8.0.

**Showed as** jobs that were still missing 70 s after their ship had linked again, in 3 of 3 runs with eight depots. Both homes had been drained and retired while it was dark.

**Cause.** The ship called only the homes of the time of the pop. The last heir was another depot, and can ask only a ship that is linked to it.

**Fix.** A pledge is [always at a present home](open-operator-3-a-drain-loses-a-lost-pops-jobs.md). An orphan's note also has its keys' positions, and the ship calls each home that those get. While an old home does not answer, the present ones are called with it.
Release 0.8.0 reads that note as before.

**Left.** An orphan that 0.8.0 has noted has no positions. If all its homes are replaced, its elements come when the ship next uses the heir.

**Tests.** `one_winner::returns::a_ship_calls_the_home_…` in `sessions`, and `tests/finds/operator/the_jobs_of_a_lost_pop_stay_away_once_both_homes_were_removed.py`.
