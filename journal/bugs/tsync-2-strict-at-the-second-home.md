# tsync-2: `STRICT` is stale at a returning ship's other home

Found by the tester of sync.

**How it showed.** A ship returned over 20 kB/s, linked to two homes, and synced with one. At the other, `STRICT` reads said "no such key" for up to 1 s.

**Cause.** The ship said that its range was placed as soon as the first home had spoken. The other home then waited 0.5 s for the ship's word to come that way, but it was behind the backlog's first burst.

**Fix.** It waits 2.5 s for a field cell's. A word that takes longer is late at the first home, which then passes on a doubt.

**Test.** `words::a_returning_ships_other_home_waits_for_its_word_to_come_by_way_of_the_first`.

**Cost.** `STRICT` reads at a home that a returning ship is linked to, and does not sync with, wait 2 s longer.

**A bug that the fix caused.** At first every placing by a field cell had the longer wait. The check of the promises found that plain moves then gave `BEHIND` to `STRICT` reads, in 8 of 8 rounds of
`split,move,hold,drain`. Now only a cell that had nothing placed gets it, on a link that is under 2.5 s old. That mix then had 2 violations in 10 rounds. With the first condition alone it had 8 in 6, and with no
longer wait none in 8. Only that check shows it: `make promises PROMISES="--trials none --faults split,move,hold,drain"`.
