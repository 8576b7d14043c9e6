# traced-R2: stock is issued twice after an `ADMIT` past the horizon

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A retired ship went on taking. After it was admitted, 190 of 100 were issued, and no share was below zero.

**Cause.** A round folded its purse, so its later takes were set aside.

**Fix.** No round folds the purse of a retired cell.

**Tests.** `stock::takes_of_a_ship_that_was_retired_for_longer_than_the_horizon_count` in `mesh`. It fails without the fix.

**Cost.** Such a purse keeps its runs.
