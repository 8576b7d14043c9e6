# sessions-13: a cluster client's answered writes are missing after their leader dies

From the list of known bugs. The manual had it as an exception.

**How it showed.** A leader was killed within milliseconds of a reply, and the next leader lacked that write until the first was back.

**Cause.** A write was answered once it was on the leader's disk alone.

**Fix.** On the cluster port, a reply is held until a second home has confirmed the leader's last write to its keys' hash slots. So reads wait as writes do, and only for their own hash slot. The handover collects
from all homes in reach. If no home confirms within 0.4 s, the reply leaves, and nothing more is held in that range until that write has been confirmed. With no other home linked, nothing is held.

Waiting for all that the cell had written in the range would have needed no table, but would have made every read of a busy cell wait.

A dead leader also took with it what it had read ahead of a ship's backlog. So a leader that takes over from a silent cell owes its clients every backlog that comes in reach within 5 s, key by key.

**What no fix can mend.** A write that was answered while no home confirmed promptly is on one disk. If that is out of reach, the next leader cannot know of it, and could only refuse all its keys for as long,
though a dark cell must take writes. The leader could only have withheld its reply, though a write must not wait on a dark link. The contract excepts a write that only a cell out of reach has.

**Tests.** In the `sessions` tests, `leaders::what_a_leader_has_shown_outlives_it`, `a_new_leader_shows_what_a_dead_one_had_read_ahead_of_a_backlog` and `leaders::homes_that_confirm_nothing_hold_up_one_reply_for_a_moment_and_no_other`.
`leaders::a_write_that_was_answered_while_sync_was_late_outlives_its_leader` shows what is left, and is expected to fail.

**Cost.** A write on the cluster port takes a round trip to the nearest home and that home's sync longer, and its sync between homes is no longer batched. 128 KiB for each leader.
After a failover beside a backlog, cluster clients wait for each key that the backlog has changed, writes too. That is the open bug [tsess-4](tsess-4-a-failover-refuses-writes-beside-a-backlog.md).

**A second model's verdict.** The argument holds for a leader with no linked home. With one linked, the 0.4 s are a choice, so [that part is open](../weakened-promises.md#limits-that-were-doubted).

| weighed for that part, and not built | why not |
| --- | --- |
| Hold the reply to its deadline, and then give `UNCERTAIN` or `BEHIND` | Behind a backlog between homes, all cluster clients of a written hash slot would fail for as long as that lasts. So they would in the first seconds of a silent cut. |
| Send late keys by express, as for decisions | A home takes about 8,000 keys that way until the backlog has passed. Plain writes use that up in seconds, and decisions would then fail too. |
| Have the leader tell the homes that it answers alone | The next leader could only refuse the whole range until the dead one is back. |
