# tsess-2: `MGET`, `EXISTS` and `SUNION` get `CROSSSLOT` while a slot moves

Found by testing sessions. The fix of [clients-11](clients-11-mget-shows-half-of-a-transaction.md) caused it, and that of [tcore-2](tcore-2-a-third-key-tears-a-transaction.md) widened it.

**How it showed.** 3 or 4 errors in 190 moves, with no fault.

**Cause.** The keys that a cell serves are read in one job. If one of its ranges left while that waited in the router, no cell had them all. A first remedy tried again only a job that had not gone to the router.

**Fix.** The command then runs range by range.

**Test.** `held::a_read_of_several_held_ranges_is_split_anew_if_they_leave_while_it_waits` in the `sessions` tests.

**Cost.** While such a job has to pass the router, its connection runs no later command.
