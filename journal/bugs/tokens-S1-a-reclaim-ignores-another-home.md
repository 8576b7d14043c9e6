# tokens-S1: `STOCK.RECLAIM` issues again what another home has saved as taken

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A home that was cut off had a ship's take. The ship was retired and reclaimed, and the heir issued the same 100.

**Cause.** The heir took from a reclaimed purse on any proof, however old.

**Fix.** It needs a proof from every home under a map in which that term had ended.

**Tests.** `stock::a_reclaimed_share_waits_for_a_home_that_has_its_last_take` in `mesh`. It fails without the fix.

**Cost.** A reclaimed share waits until every home has been linked.
