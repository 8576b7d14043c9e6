# cclients-7: BullMQ marks a finished job as failed

**Narrowed. Found by** a model tester.

**How it showed.** Jobs that had succeeded were marked as failed, with a `failedReason` that began with `BEHIND`: up to 5 of 1,025 behind a ship's backlog on a thin link, and about one in a thousand while depots were paused or killed.
None was with no fault, or in moves and clean restarts.

**Cause.** BullMQ takes an error of its script `moveToFinished` for the job's own. That script also takes the next job, so it waits for keys that may be in a backlog. By BullMQ's logic, a job with `attempts` then runs again.

**Fix.** ioredis sends an unanswered request again after it has connected again. So its connection closes in place of `BEHIND` for a script that has not run. This was tried only on simulated time, and not with BullMQ.

**What is left.** The script must be its connection's only unanswered request, or a later write would run twice. A worker with a `concurrency` above 1 can so still get the error: `slow_links::a_script_that_finishes_a_job_is_not_refused_though_…` is expected to fail.

**Not done.** The refusal is truthful. A script that has not run could wait longer, as a waiting pop does, but its reply would then pass the bound of P18.

**Test.** `slow_links::a_script_that_finishes_a_job_is_not_refused_for_the_next_jobs_slow_link` in `sessions`. On simulated time, scripts sent 0.04 to 2.5 s after their leader froze were all answered.
