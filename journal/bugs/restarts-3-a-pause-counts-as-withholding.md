# restarts-3: a cell's own pause counts as a ship's withholding

Found by the simulator's seeds 59, 233 and 982, once they no longer excused every disconnection for withholding.

**How it showed.** In seed 59, a depot disconnected an honest ship just after the clock had jumped by days. In seed 982 its own disk had failed.

**Cause.** The 80 s for which a field cell may keep reads waiting ran on while the depot itself did not run.

**Fix.** They start again after a pause of 10 s, and do not run while the disk is full or failed. Such a depot disconnects nobody, so its reads may go on waiting.

**Test.** `the_first_seeds_pass_and_reach_the_rare_paths`.
