# deciding-7: two transactions that write and read can miss each other

**Open. Found by** a model tester, as the cause of [jobs-11](found-jobs-11-chords-never-run-their-callbacks.md). 0.6.0 has it too.

**Shows as** `MULTI; SET a 1; GET b; EXEC` at one depot and its mirror image at another both giving nil.

**Cause.** A transaction of plain writes and reads runs at any home, unless it counts members or is under `WATCH`.

**Tried five times:** deciding all of them. Each time one slow home failed requests at other cells, which `cellmesh faults --only slow-home` forbids.

1. With a copy at a second home, pipelines got `UNCERTAIN` after 2.6 s.
2. With no copy, 7 runs of 26 failed on a busy machine.
3. With express copies, and with a slow leader losing its lease, 1 run of 8 failed. Its requests had been sent 1.2 s after the home became slow, probably before the others knew.
4. With copies only on disk, 3 runs of 10 failed on a very busy machine.
5. A leader that must give way now finishes its decisions through a lapse of its lease, and of two homes a slightly slow one keeps the lead. Both changes have stayed. Then 5 runs of 13 failed on that machine.
   Run side by side, 4 of 12 failed, against 1 of 12 for the program that decides no such transaction. All those came while a compiler shared the processors.

The test has two copies, so every decision needs the slow home, for up to four of its turns of 0.45 s in a row. Plain writes leave it. The failed requests were not traced one by one.

**Not tried.** Taking back the decisions that wait at a home once it is found slow. That takes one of its turns, and moving the lease takes several more.

**Test.** `one_winner::several_tags::of_two_transactions_that_read_…` in `sessions` shows it, and its remedy.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
