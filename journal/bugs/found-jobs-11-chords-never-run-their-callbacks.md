# jobs-11: Celery's chords never ran their callbacks

**Found** by a model tester.

**How it showed.** About half of 200 callbacks never ran, with workers at three depots.

**Cause.** Each worker adds its part and counts the parts in one transaction, which ran at any home.

**Fix.** A transaction that writes, and also counts a collection's members or runs any script, is decided like a script.

**What failed.** Deciding [every transaction that writes and reads](deciding-7-transactions-that-write-and-read.md).

**Test.** `one_winner::transactions_that_write_and_count_each_see_the_ones_before` in `sessions`.
