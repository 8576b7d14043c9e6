# sess-6: `WAIT` counts a copy too many after a second try at another home

Found by the tester of sessions. It is the rest of clients-5.

**How it showed.** A forwarded `SREM` ran at one depot and lost its answer. Its second try ran at another, and gave 0. `WAIT 2` gave 2, though only one other cell had the removal.

**Cause.** A write that changed nothing stood only for the writes of the home that answered it.

**Fix.** It also stands for what that home has there of every cell at which this one has given up a write since its start.

**Test.** `confirming::wait_follows_a_write_whose_second_try_ran_at_another_home` in the `sessions` tests. Its first form let the first home come back, and passed without the fix.

**Cost.** After such a write, `WAIT` also waits for what those cells wrote for other clients.

**Not covered.** By the code, a second try that the cell's own replica runs directly, or that comes after the cell's restart, still does not stand for the first. Neither was tested.
