# ccore-1, ccore-4: a deciding transaction writes keys without their leases

**Found by** a model tester, with no fault and keys that have no common tag. 0.6.0 has it too.

**How it showed.** `WATCH y; GET y; MULTI; SET x 1; EXEC` at one depot and its mirror image at another both committed, in 132 of 200 rounds.
A reader of a stream missed 138 of 626 entries that `MULTI; SET order 1 NX; XADD events * …; EXEC` had added, since their ids were out of order.

**Cause.** A key of another tag that a transaction only wrote needed its lease only if a read stood inside `MULTI`. A watch or a condition is such a read too. And a stream never needed it.

**Fix.** A transaction that decides takes the leases of all its keys. One that only appends takes those of its streams.

**Cost.** More transactions over several tags move leases, at two round trips and up to 50 ms each time that another home has used one.

**Tests.** `one_winner::several_tags::of_two_deciding_transactions_…` and `a_transactions_entry_gets_its_id_in_order_…` in `sessions`.
