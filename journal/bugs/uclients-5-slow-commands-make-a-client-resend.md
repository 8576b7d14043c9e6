# uclients-5: many modest commands make redis-py send an increment again

Found by testing stock clients.

**How it showed.** With no fault, an `INCR` before 200 `EDGE.PATH` in one pipeline counted 11 times. A transaction of 8 s counted up to 8 times, or got `BEHIND` though it had run.

**Cause.** Replies leave between a connection's turns, and a turn had no bound in time. A transaction was undone only after 30 s, long after its client had given up.

**Fix.** A turn ends after 50 ms. go-redis times a pipeline as a whole, so the reads in a small one that has a write are refused after 2.9 s. A transaction of redis-py or go-redis that adds or appends, with no token, is undone
once that client is about to send it again. A forwarded one already got `UNCERTAIN` in time.

**Tests.** In `sessions`: `limits::the_reply_to_a_write_does_not_wait_for_the_slow_commands_behind_it`, `slow_reads_are_refused_before_go_redis_…` and `a_transaction_that_adds_is_undone_…`.

**Cost.** One reading of the clock for each command of those two libraries, and for every 16 of others. Such a transaction of over 4 s needs `MESH ONCE token EXEC`, also if its client has a longer timeout.
A single command that outlasts the client's timeout is still [sessions-14](sessions-14-a-late-reply-is-sent-again.md).
