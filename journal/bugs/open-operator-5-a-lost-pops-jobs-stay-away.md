# open-operator-5: the jobs of a lost pop stay away once both of their homes were removed

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/operator`.

Rank B. Breaks P153. Script: `the_jobs_of_a_lost_pop_stay_away_once_both_homes_were_removed.py`. 3 of 3 with eight depots, and 1 of 4 with four.

Both homes are drained and retired in turn while the ship is dark. The ship links again, and 70 s later the jobs are still missing. In 2 of 3 they came once the ship had used keys all over the ring, and so dialed the heir.
By the code the pledge ends after a token's life.

Cause: the ship calls only the homes of the time of the pop, and leaves retired ones out (`returns.rs:308`). The last heir is another depot (line 257), and asks only a ship that is linked to it (line 287).
