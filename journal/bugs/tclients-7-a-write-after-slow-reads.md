# tclients-7: a small pipeline whose write follows its reads outlasts go-redis' 3 s

Found by testing stock clients.

**How it showed.** 400 forwarded reads and an `INCR`, at round trips of 720 ms, ran the write and were answered too late.

**Cause.** A pipeline was timed as a whole only once a write had started.

**Fix.** A small pipeline that has taken 0.1 s is searched, once, for a write that is still waiting.

**Test.** `held_behind_links::a_small_pipeline_whose_write_follows_slow_reads_is_answered_in_time_as_a_whole` in the `sessions` tests.

**Cost.** Its last reads get `BEHIND`.
