# data-9b: two concurrent `STOCK.ADD … NX` take a total below zero

**Found by** the review of the fix of [data-9](data-9-an-import-doubles-stock.md), which caused it.

**How it showed.** Two dark ships each began a key with 100 and issued it. The total was then -100, and even one take left a share below zero.

**Cause.** The earlier opening counted for nothing, though its cell had rightly issued from it.

**Fix.** An opening that lost counts for what has left its purse. The purse of the one that won makes up for that as far as it can, and `MESH CONFLICTS` lists the rest. So no purse is below zero, and the total
is never more than the acknowledged additions less the takes. The next write records these amounts, or a later addition would be taken for a repayment.

Holding an opening back until it is known to be the only one was rejected: a ship that imports in the dark could issue nothing.

**Deleting.** `DEL` removed an opening whose cell had not heard of the other yet, and what that cell then issued left its purse below zero. So each opener notes with its next take what its own opening counts for,
and `DEL` is refused while that, or the whole opening if there is no note, leaves another cell anything to issue. A cell whose term has ended is not waited for. The error says what to run.
`stock::a_deletion_leaves_nothing_below_zero_at_a_cell_that_has_not_heard_of_the_other_opening` fails without that.

**Tests.** In `types`: `stock::concurrent_openings_that_were_both_issued_leave_nothing_below_zero` and `stock::no_share_of_a_key_that_several_cells_opened_is_below_zero_or_made_up` fail without the fix.

**Cost.** One more part in such a key, and one for each opener. It can be deleted only after a take at its other openers. What both cells had given away before they met stays with its receivers.
