# voters-2: elections undo each other

**Found by** `leaving::of_two_homes_that_alone_have_a_write_only_one_is_retired`, which failed once on a busy machine.

**How it showed.** The leader was retired while two cells were each proposing a change. No voter took over within 15 s, and both got `UNCERTAIN`.
Over 350 plain runs and slower links did not show it again. With each `fsync` delayed by up to 120 ms, 11 of 24 runs did.

**Cause.** There are no election timers: a proposer asks each voter in turn to stand. A voter stood though it had just voted, and so unseated the winner before that one was heard.

**Fix.** A voter does not stand for the length of an election after it has voted. The pause grows with its place among the names, so that only one stands after a split vote.
An equal pause for all gave split votes again, and a random one sometimes did.

**Test.** The same test, with that delay, passed 24 of 24 runs. Without the delay it seldom shows the bug. Four tests in `voters` with many proposers were tried and dropped: each passed without the fix too, or failed now and then with it.

**Cost.** After an election that failed, the next one begins 1 to 3 s later, and more on slow links.
