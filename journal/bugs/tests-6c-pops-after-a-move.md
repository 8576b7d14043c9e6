# tests-6c: three forwarded pops got `UNCERTAIN` after a move

**Found by** one run of `deciding::one_cell_wins_each_lock_and_each_job_while_their_slot_moves` on a crowded machine. It has not come again, and its cause is inferred.

**What the logs show.** All three moves had ended 5.5 s before the failure. Each round takes about 0.1 s, so the 56 rounds fill nearly all the time, and no request can have waited for its 2.85 s. No link ended.
The only way left to that error is a stall: three cells heard nothing from the leader for 0.75 s, because it, the test's relay or the machine stood still. That is [overload-2](overload-2-uncertain-with-no-link-lost.md), and any test that forwards writes can meet it.

**Tried.** The test passed 19 runs at a load of 60 to 100 on 32 processors. In the simulator, 120 moves with random hold-ups of nine kinds of task failed none of 20,000 such pipelines.
A stress of 96 moves and 53 clean restarts lost none of 104,000 jobs.

**Change.** A cell now logs `link stalled`, so that the next such failure names its cause. The test's mark is off.
