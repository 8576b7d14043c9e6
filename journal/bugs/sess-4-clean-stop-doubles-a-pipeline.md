# sess-4: a clean stop makes redis-py count twice (partly open)

Found by the tester of sessions.

**How it showed.** Under SIGTERM, 10 increments with a `WAIT` behind them counted 20. So did a part of a pipeline that took 1.8 s to arrive.

**Cause.** The stop did not wait for a command without a deadline, so its reply was never sent. And a client that had not paused within 0.4 s was taken for one that multiplexes.

**Fix.** A stop ends `WAIT` at once with its present count, and a blocked `MESH CHANGES` with its present page. A client that has named itself redis-py or go-redis is read until it pauses, for up to 2.8 s and 64 kB.

**Open.** A slow pipeline of over 64 kB is still cut, since a full buffer looks like a pause. Reading on past that mended the thin link, but made a pipeline of 200,000 increments on loopback count twice in 3 of 4 runs. That was undone, and its cause was not traced.

**Tests.** `stops::` in the `sessions` tests. `a_stop_answers_all_of_a_long_pipeline_that_is_slow_to_arrive` is expected to fail.

**Cost.** At a stop, `WAIT` may give fewer copies than were asked for before its time is up, even with a timeout of 0. A pipeline that takes over 2.8 s to arrive is still cut, as is one that waits for a change of the map.
