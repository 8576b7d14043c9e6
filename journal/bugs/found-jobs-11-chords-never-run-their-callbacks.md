# jobs-11: Celery's chords never ran their callbacks

**Found** by a model tester.

**How it showed.** About half of 200 callbacks never ran, with workers at three depots.

**Cause.** Each worker adds its part and counts the parts in one transaction, which ran at any home.

**Open.** Two fixes were tried and undone. With each, one slow home failed requests at other cells, which `cellmesh faults --only slow-home` forbids.

1. A transaction that both writes and reads decided, at the key of its first write. Pipelines of them got `UNCERTAIN` after 2.6 s.
2. It went to the leader but waited for no copy, like a plain `XADD`. That still failed 7 runs of 26 on a busy machine, probably since a slow home stays the leader.

Not tried: passing a slow home's lease on, or letting only those transactions decide that ask for the size of a key that they write.

**Test.** `transactions_that_write_and_count_each_see_the_ones_before` in `sessions/one_winner.rs`, which is expected to fail.
