# tdecide-6: one slow home of two stops decisions

**Found** by a model tester.

**How it showed.** While one of two homes took 4 s for each sync, the healthy leader refused decisions and plain `XADD`s.

**Cause,** from reading. A slow home is neither away nor unable to write, so each decision waits for its copy. An `XADD` needs no copy, but waits for the lease while all homes are heard.

The slow home's promises also waited for its log, behind other answers.

**Fix.** Promises and the answers to [express](../deciding-in-one-place.md#late-copies) wait for no disk. After 0.3 s a copy counts that is only in the second home's memory, since the leader's crash does not take it.
The tester's script then showed that a slow *leader* kept its lease. Asking cells now pass it over, and the next home takes the lease.

**Left.** A command that had already gone to the slow leader gets `UNCERTAIN`, and holds up its cell's writes to that key, as a plain write does.
A copy that is only in memory is lost if that home crashes as well as the leader. `a_copy_at_a_slow_home_outlives_…` is expected to fail.

**Tests.** `one_winner::a_second_homes_slow_disk_…`, and `a_home_whose_disk_stands_still_…` and `a_leader_whose_disk_is_slow_…` in `one_winner::late_copies`, all in `sessions`.
