# uvalues-4: in a transaction, a hopeless take makes a small take of the same key `SHORT`

**Found by** testing values.

**How it showed.** The core had 100. At a ship with no share, `MULTI; STOCK.TAKE a 2; STOCK.TAKE a 500; EXEC` gave `SHORT` to both.

**Cause.** A transaction asks for the sum of a key's takes, and an errand that cannot get it all brings nothing.

**Fix.** After a failed errand the need is worked out again in the transaction's order, without each take that would pass a limit. That is below its amount, and at most what
homes and linked cells have. No further errand begins with less than twice the time left that the last one took.

**vvalues-2: the first version** asked for the whole sum first, and then dropped one take for each errand. At round trips of 0.5 s the stock came after the 2 s, so the takes were `SHORT` and other shares were emptied all the same.
`stock::a_transaction_gets_the_takes_that_fit_without_a_dark_ships_share` holds the limit after a failure. The rule of time was checked only with the reproducing script.

**vvalues-5: the second version** asked first for the takes that fit the total that the cell saw. Just after a delivery at the core that left out a take which could be covered, and over a slow link no time was left for it.
That was undone, so the first errand asks for all, as it always did.

**wclients-1: the stock was at another ship.** A later trial found that a take which only another ship's share covered was still `SHORT`, since the limit counts only cells that are linked to the asker.
A ship cannot tell which other ships are dark. So once it has what the near cells give, one more errand asks for the takes that fit all shares.
`stock::a_hopeless_take_leaves_a_small_one_the_stock_of_another_ship` fails without that.

**A race in both first versions.** They read the key twice. Stock that came between the two reads made a plain take count as short, and `stock::takes_with_tokens_that_race_for_fetched_stock_are_not_short` failed in 2 of 24 runs.
The second read is now made only after a failed errand.

**A take that was never asked for by itself now gets `BEHIND`.** If the failed errand takes over 0.65 s, there is no time for a second. And if the takes that fit all shares need a dark ship's, the last errand fails too.
In 0.7.0 the small take was then `SHORT`, which was false. Now a take is `SHORT` only if an errand for no more than its need has failed, or all shares together are less.
To refuse the whole transaction would fail each repeat in the same way. One errand that brings a part of what it asks for would need a new link message, and was not built.
`stock::over_a_very_slow_link_a_hopeless_take_does_not_make_a_small_one_short` and `stock::a_take_that_needs_a_dark_ships_share_…` had `SHORT` there before. `stock::a_take_that_needs_a_dark_ships_share_leaves_a_small_one_the_stock_in_reach` is expected to fail for the refusal that is left.

**Test.** `stock::a_hopeless_take_in_a_transaction_leaves_a_small_one_its_stock` in `cells` fails without the fix.

**Cost.** Such a transaction waits for another errand, and for a third if other ships have shares. A single take waits as before.
