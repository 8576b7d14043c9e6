# sessions-8: after a hold and a restart, answered writes are missed

From the list of known bugs. Both cases need a ship that has just been given a hold, lacks its own last forwarded write, and restarts.

**How it showed.** (a) If the home that ran the write had since left the range, `GET` gave nil. (b) `DEL k; GET k` gave `0; 1`, with all links up.

**Cause.** (a) The write was owed only while its writer was a replica, since the homes have all that a leaver wrote. The ship need not. (b) Writes to held keys ignored that debt, so as not to wait on a link.

**Fix.** (a) A field cell that holds the range owes the write in any case. (b) Every write waits for that debt, as it did before the restart. The record of forwarded writes is closed as soon as the cell has them all,
so a later restart finds nothing owed.

**Earlier attempts.** At first sums went ahead of the debt, and their replies could lack the write. Making them wait without closing the record had every write to the range wait after a restart.

**Tests.** `before_restarts::` in the `sessions` tests. Three tests of `held::` had a sum pass such a debt, and one expected the wrong sum. Two now start from a write whose answer was lost, and the third demands the right sum.

**Cost.** If a ship restarts before it has the writes that it forwarded to a newly held range, writes there wait for those, or for about 1.5 s in the dark.
