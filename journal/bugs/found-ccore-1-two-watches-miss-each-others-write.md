# ccore-1, ccore-4: a deciding transaction writes keys without their leases

**Found by** a model tester, with no fault and keys that have no common tag. 0.6.0 has it too.

**How it showed.** `WATCH y; GET y; MULTI; SET x 1; EXEC` at one depot and its mirror image at another both committed, in 132 of 200 rounds.
A reader of a stream missed 138 of 626 entries that `MULTI; SET order 1 NX; XADD events * …; EXEC` had added, since their ids were out of order.

**Cause.** A key of another tag that a transaction only wrote needed its lease only if a read stood inside `MULTI`. A watch is such a read too. And a stream never needed it.

**Fix.** A transaction under `WATCH` takes the leases of all its keys, and any transaction those of its streams.

**Wrong at first (dcore-1).** Every deciding transaction took all its keys' leases. A model tester found that one with `LTRIM` and plain writes to untagged keys then ran 9 to 35 times slower, and was refused on long links.
So a plain write beside a condition takes none again. As the manual says, it is not ordered with a decision at another cell.

**Cost.** More transactions over several tags move leases, at two round trips and up to 50 ms each time that another home has used one.
In the tester's stress, twelve clients at three depots each watched a key and wrote eight untagged ones. They committed 37 times a second with no delay, and 71 of 518 `EXEC`s gave nil although nobody had written their key.
Stock RQ with untagged keys, at round trips of 80 ms, got no error, and did 109 jobs in 30 s where it had done 216.

**Open (dcore-1).** At round trips of 80 ms that stress got `BEHIND` for 10 of 133 transactions, and one lone lock did too. Each must take several leases in turn, and a watch cannot go to where they are.
`one_winner::open_bugs::far_depots_answer_all_watched_…` in `sessions` is expected to fail.

**Tests.** In `one_winner::several_tags` of `sessions`: `of_two_transactions_that_each_write_what_the_other_watches_…`, `a_transactions_entry_gets_its_id_in_order_…` and `a_transaction_that_reads_nothing_…`.
