# tops-2: a home that waits for a large take refuses a ship a small one

**Found by** testing operations. The fix of [tclients-13](tclients-13-two-homes-swap-stock.md) caused it.

**How it showed.** A depot with 50 was asked for 100, and waited for a ship with 1000 on a slow link. Another ship's take of 1 was `SHORT` meanwhile.

**Cause.** A cell that was short offered nothing to any cell with a later name, also if they could not have swapped.

**Fix.** It withholds only from a cell that its own errand would come to: one that has stock, while the purses that are asked before it do not have enough.

Withholding only where the asker's stock is indispensable was not chosen. Two homes would swap again if a third had enough, since an errand asks the largest purse first.

**Tests.** `stock::a_home_that_waits_for_a_silent_cells_stock_still_gives_to_a_ship` in `mesh` fails without the fix. `stock::two_short_homes_swap_no_stock_if_a_third_has_enough_for_both` guards the earlier fix.

**Cost.** None.
