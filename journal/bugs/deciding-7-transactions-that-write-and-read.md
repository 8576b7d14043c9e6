# deciding-7: two transactions that write and read can miss each other

**Open. Found by** a model tester, as the cause of [jobs-11](found-jobs-11-chords-never-run-their-callbacks.md). 0.6.0 has it too.

**Shows as** `MULTI; SET a 1; GET b; EXEC` at one depot and its mirror image at another both giving nil.

**Cause.** A transaction of plain writes and reads runs at any home, unless it counts members or is under `WATCH`.

**Tried three times:** deciding all of them. Each time one slow home failed requests at other cells, which `cellmesh faults --only slow-home` forbids.

1. With a copy at a second home, pipelines got `UNCERTAIN` after 2.6 s.
2. With no copy, 7 runs of 26 failed on a busy machine.
3. With express copies, and with a slow leader losing its lease, 1 run of 8 failed. Its requests had been sent 1.2 s after the home became slow, probably before the others knew.

**Not tried.** Taking back the decisions that wait at a home once it is found slow.

**Test.** `one_winner::several_tags::of_two_transactions_that_read_what_the_other_writes_one_sees_that` in `sessions` is expected to fail.
