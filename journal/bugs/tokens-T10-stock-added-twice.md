# tokens-T10: `STOCK.ADD` under one token adds twice

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship that was restored in the dark repeated a delivery of 100, and 200 could be issued.

**Cause.** No write to stock was ever voided.

**Fix.** A write that adds stock is voided like an increment, with all else that it did to that key. The two runs may fill different purses, so a twin
is looked for in the whole unit. If both were issued from before they met, the voided purse goes below zero and is listed. Refusing a token's addition
on an unproven disk was rejected: it would not cover a cluster client's repeat at another home.

**Tests.** `repeats::stock_is_added_once_even_if_the_two_runs_fill_different_purses` in `types`. It fails without the fix.
`repeats::an_addition_that_ran_twice_and_was_issued_from_at_both_cells_is_listed_as_an_overdraft` shows the limit: each cell sees just what it would if its run were the only one, and its share must wait for no link.

**Cost.** A receipt of a `STOCK.ADD` names its purse.
