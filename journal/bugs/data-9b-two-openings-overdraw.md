# data-9b: two concurrent `STOCK.ADD … NX` take a total below zero

**Found by** the review of the fix of [data-9](data-9-an-import-doubles-stock.md), which caused it.

**How it showed.** Two dark ships each began a key with 100 and issued it. The total was then -100, and even one take left a share below zero.

**Cause.** The earlier opening counted for nothing, though its cell had rightly issued from it.

**Fix.** An opening that lost counts for what has left its purse. The purse of the one that won makes up for that as far as it can, and `MESH CONFLICTS` lists the rest. So no purse is below zero, and the total
is never more than the acknowledged additions less the takes. The next write records these amounts, or a later addition would be taken for a repayment.

Holding an opening back until it is known to be the only one was rejected: a ship that imports in the dark could issue nothing.

**Limit.** `DEL` removes an opening that lost. If its cell has not heard of the other yet, and issues from it, that purse is below zero.
`stock::a_deletion_leaves_nothing_below_zero_at_a_cell_whose_opening_had_lost` is expected to fail. No fix was built: refusing `DEL` until that cell has written again would keep every key that was imported twice.

**Tests.** In `types`: `stock::concurrent_openings_that_were_both_issued_leave_nothing_below_zero` and `stock::no_share_of_a_key_that_several_cells_opened_is_below_zero_or_made_up` fail without the fix.

**Cost.** One more part in such a key. What both cells had given away before they met stays with its receivers.
