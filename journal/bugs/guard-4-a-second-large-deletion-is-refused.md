# guard-4: on a busy cell with little memory, a second large `DEL` gets `BEHIND`

**Found by** testing the guards.

**How it showed.** With 256 MiB and no CPU to spare, one or two of three deletions of 150,000 counters were refused, and `FLUSHALL` said `UNCERTAIN` half way.

**Cause.** Since the fix of tests-1 a large deletion waits until the store has the one before, and that counts against its deadline.

**Fix.** None. The replies are true, and the wait is what bounds the memory, so it is a cost of that fix.

**Test.** `room::only_another_large_deletion_waits…` shows the wait.

**Cost.** Send the command again.
