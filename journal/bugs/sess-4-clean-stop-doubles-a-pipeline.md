# sess-4: a clean stop makes redis-py count twice

Found by testing sessions.

**How it showed.** Under SIGTERM, 10 increments with a `WAIT` behind them counted 20. So did a part of a pipeline that took 1.8 s to arrive.

**Cause.** The stop did not wait for a command without a deadline, so its reply was never sent. And a connection ran nothing until its client had paused, so a full buffer looked like a pause.

**Fix.** A stop ends `WAIT` at once with its present count, and a blocked `MESH CHANGES` with its present page. A closing connection goes on running commands, and keeps back the last byte of its replies until
its client has paused, so no other pipeline can begin. The stop waits while a pipeline of redis-py or go-redis is still arriving, or its replies are being read. A later trial found the second half missing at first (tsess-3). Its held writes no longer take the router's slower way.

**A failed attempt.** Reading on without running mended the thin link, but made a pipeline of 200,000 increments on loopback count twice in 3 of 4 runs. That was not traced. It may have been that slower way.

**Tests.** `stops::` in the `sessions` tests.

**Cost.** At a stop, `WAIT` may give fewer copies than were asked for, even with a timeout of 0. A stop under those two libraries takes 0.4 s, and up to a minute while a pipeline arrives.
A connection of redis-py that has ever sent over 512 bytes at once may be between two packets, so its pause is 2 s. A stop then takes that long, and holds one reply for as long.
At first go-redis had that pause too. A later trial found that it then gave up on a pipeline that had worked for a second, and sent it again (usess-3).
A change of the map that is waiting gets `UNCERTAIN` at the stop, and the rest of its pipeline runs.

**What is left cannot be mended.** Nothing marks the end of a pipeline, so a gap between two requests looks the same as the end. If the cell keeps the last byte back for longer, the client gives up and sends the
pipeline again, which is this bug. If it lets that byte go and stays, the client begins the next pipeline, and the stop never ends. The same holds for a sender that never pauses, which gets a minute.
Use `MESH ONCE`. `stops::a_stop_answers_what_has_come_and_closes_a_connection_that_then_stays_silent` shows the limit.
