# aclients-4: a third depot dropped messages that a new uplink had overtaken

**Found** by a model tester.

**How it showed.** A ship published 500 messages and turned to another depot. A subscriber behind a slow link from the first missed about 335, and stayed open.

**Cause.** The ship's last messages came first, by the new way. One number for each run then made the earlier ones pass for repeats.

**Fix.** A depot remembers the numbers that were overtaken, and gives those messages to its subscribers when they come, out of order. A field cell hears only some of a run's numbers, so it cannot do the same,
and its subscribers are closed.

**Not built.** To keep the order, later messages would have to wait for ones that may never come.

**Test.** `subscribers::messages_that_a_new_uplink_has_overtaken_are_heard_once` in `sessions`. `…_keep_their_order` is expected to fail.
