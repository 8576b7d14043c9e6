# ttools-3: restored voters forget a ship's term

**Found by** testing the operator's tools.

**How it showed.** A ship was restored, and then the only depot, from an earlier backup. The ship issued 80 of 40. If its share had been reclaimed and given back, it could be neither taken nor reclaimed.

**Cause.** A term was only in the map, so the restored map gave the ship its first purse again.

**Fix.** A cell keeps the latest term that it has had in each range. If a map has an earlier one, it issues nothing until a new term has begun, which is later than all lost ones. Both earlier purses then wait for `STOCK.RECLAIM`.
Recalling the lost term was not tried: only maps with an operator's decision are kept and shown.

**Test.** `stock::a_ship_whose_term_the_voters_have_forgotten_neither_issues_twice_nor_loses_its_share` in `mesh` fails without the fix.

**Cost.** One more note. Such a cell's share must be reclaimed and given back again.
