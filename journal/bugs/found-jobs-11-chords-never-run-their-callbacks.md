# jobs-11: Celery's chords never ran their callbacks

**Found** by a model tester.

**How it showed.** About half of 200 callbacks never ran, with workers at three depots.

**Cause.** Each worker adds its part and counts the parts in one transaction, which ran at any home.

**Fix.** A transaction that both writes and reads decides, at the key of its first write.

**Test.** `transactions_that_write_and_count_each_see_the_ones_before` in `sessions/one_winner.rs`.
