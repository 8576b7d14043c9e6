# open/record-4: an `UNCERTAIN` write wins over its connection's later write

**Found by** a model, as tester.

**How it showed.** A home was paused inside a forwarded transaction, or its disk took 4 s over a read for an `HSET`. The write got `UNCERTAIN`. The connection's next `SET` or `HSET` was confirmed and lost, in 14 of 14 rounds.
Its next `HDEL` gave 1 and the value stayed, in 6 of 6.

**Cause.** An assignment passes a doubt because its time is after the lease's end, but the first write took its time later still, as in [record 1](open-record-1-a-paused-leaders-transaction-undoes-later-commits.md).
A removal waits for a probe, which the home answered while the write still ran. The probe of a restarted cell had the same gap.

**Fix.** The time is fixed before the lease is checked. A probe waits while a write that its cell may have given up is running in its range. See [the decision](../held-up-work.md). The same steps now fail in 0 of 23 rounds.

**Tests.** In `sessions`, `held_up::a_forwarded_write_whose_read_stalls_comes_before_its_sessions_next` and `held_up::so_does_one_from_before_its_cells_restart`. Every seed of the simulator's play of sessions.

**Cost.** A forwarded write takes an uncontended lock twice. A removal after such a write waits for the stalled read, and gets `BEHIND` if that outlasts its own wait.
While a forwarded write runs past its lease, its cell's other questions about that range wait for it at that home.
