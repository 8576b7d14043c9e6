# tclients-13: two takes at two homes are both `SHORT`

**Found by** testing clients.

**How it showed.** Two homes with 50 each were asked for 60 at once. Neither issued any, also when a third had 40 more.

**Cause.** Each gave the other half of its purse, and was as short as before. They did so in step until their time was up.

**Fix.** A cell that is short itself offers nothing to a cell with a later name. That holds only while the cells that it is linked to have what it lacks, so hopeless takes keep nothing from others.

**Test.** `stock::two_homes_that_are_short_at_once_do_not_swap_their_stock` in `mesh` fails without the fix.

**Cost.** At first it kept stock from cells that had nothing to swap: see [tops-2](tops-2-a-short-home-refuses-a-ship.md).
