# values-1: a voided `STOCK.ADD` leaves a surplus that is issued twice

**Found by.** Testing values, in trying to break the fix of [T10](tokens-T10-stock-added-twice.md).

**How it showed.** A cluster client repeated an addition of 100 at the next leader, and issued it there once. That run was voided, which left purses of 100 and -100.
Later two homes that were cut apart each issued the same 50.

**Cause.** The fixed order chooses the run to void, whichever purse was issued from. Nothing evened the two out.

**Fix.** Settling notes that the purse of the run which counts is a *surety* for the other. A read takes the other's debt out of it. Charging a debt to any purse of the
share was rejected: homes that are cut apart would disagree on which pays.

**Tests.** `repeats::what_was_issued_from_either_run_of_an_addition_cannot_be_issued_from_the_other` in `types`. It fails without the fix.

**Cost.** One part for each such pair of purses, until the key is deleted. Stock that is added to the indebted purse first frees the surety's.
