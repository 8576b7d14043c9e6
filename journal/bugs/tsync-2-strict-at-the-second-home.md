# tsync-2: `STRICT` is stale at a returning ship's other home

Found by testing sync.

**How it showed.** A ship returned over 20 kB/s, linked to two homes, and synced with one. At the other, `STRICT` reads said "no such key" for up to 1 s.

**Cause.** The ship said that its range was placed as soon as the first home had spoken. The other home then waited 0.5 s for the ship's word to come that way, but it was behind the backlog's first burst.

**Fix.** It waits until it has heard of all that was in the ship's [inventory](tlast-1-an-idle-return-refuses-reads.md), for 2.5 s at most. A word that takes longer is late at the first home, which then passes on a doubt.
That holds too if the ship's range was placed before it linked to this home. The fix of 0.4.0 missed that case, and the reproduction showed it in 1 of 4 returns.

**Tests.** In `words`: `a_returning_ships_other_home_waits_for_its_word_to_come_by_way_of_the_first` and `a_home_that_a_ship_links_to_only_after_the_first_has_spoken_waits_for_its_word`.

**Cost.** `STRICT` reads at a home that a returning ship is linked to, and does not sync with, wait for the ship's first word.

**Bugs that the first fix caused.** It waited the whole 2.5 s. For every placing by a field cell, that gave `BEHIND` to `STRICT` reads during plain moves, in 8 of 8 rounds of `split,move,hold,drain`.
Limited to a ship that had just linked, it still caused [tlast-1 and tlast-2](tlast-1-an-idle-return-refuses-reads.md).
