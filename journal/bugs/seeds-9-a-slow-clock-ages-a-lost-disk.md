# seeds-9: a slow clock ages a lost disk, and a token counts twice

**Fixed.** Found by seed 52000595 on 084a8b4a. The rule came with [tokens-T3](tokens-T3-a-home-filled-through-a-spared-ship.md), in 3df211d1, so 0.7.0 has it too.

**How it showed.** With one copy, `MESH ONCE t INCRBY k 4` was answered at core-0, while its range moved there. Then core-0 lost its disk, and was refilled from a ship that had been spared the receipt.
The repeat ran again, and gave 329 for 325. The clock of core-2, which took no part in either run, was 60 years behind.

**Cause.** Under a floor of receipts, `Tokens::may_be_forgotten` doubts an unknown token only if its cell lost a disk within 7 days, by `Finding::found_ms`. Each core cell dates a loss by its own clock,
and `LostDisks::learn` keeps the earliest date. So one depot whose clock is over 7 days behind makes the loss old for all.

| core-2's clock | the seed |
| --- | --- |
| right, 30 s behind, or 10 years ahead | passes, and the repeat gets `UNCERTAIN` |
| 30 s or an hour ahead | passes |
| 60 years behind | fails |

A home whose own clock is over 7 days ahead did the same.

**Fix.** No clock is asked: any lost disk of the token's cell counts, and the floor's own life, in running time, ends the doubt. Aging the loss by the home's running time was not chosen, since a home with a floor mostly has a new disk.

**Cost.** A cell that lost a disk long ago has new tokens answered `UNCERTAIN` at a home with a floor, as cluster ports have.

**Tests.** `once::no_wrong_clock_makes_a_lost_disk_too_old_for_that` in `sessions`, and `a_token_counts_once_though_a_slow_clock_…` in `seeds`.
