# A move away from a slow disk reports lost writes

**Found by** a model tester.

**How it showed.** Cells logged "lost writes" for a depot that had lost nothing.

**Cause.** Asked whether it still had some of its writes, a cell denied all that it had not published. That included a range which it had handed over and dropped, and writes that a slow disk had yet to sync.

**Fix.** The present run has lost nothing, and a sound disk answers only for ranges that it has not dropped.

**Test.** `leavers::it_is_not_taken_to_have_lost_the_writes_that_it_has_dropped`.
