# A clean stop loses a slow worker's jobs

**Fixed, [also for a field cell's own pops](open-fixes2-3-a-ships-own-pop-never-goes-back.md). Found by** a model, as tester.

**Showed as** 96 to 522 of 1,000 jobs lost when a depot got SIGTERM while a worker was slow to read. Release 0.8.0 lost 607. Nothing was logged.

**Cause.** `Cell::stop` closed the log while connections still had unsent pops. Their claims never ended, so no orphan was saved, and they counted as given.

**Fix.** The stop drops all connections that are left, and closes the log only when they and their claims are gone.

**Cost.** One more turn of each connection. A thread that is stuck holds the stop up for 5 s at most. Its unsent pops are then lost as in a crash, with a warning.

**Test.** `deadlines::a_clean_stop_returns_the_jobs_…` in `cells`.
