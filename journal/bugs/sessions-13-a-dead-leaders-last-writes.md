# sessions-13: a cluster client's answered writes are missing after their leader dies

From the list of known bugs. The manual had it as an exception.

**How it showed.** A leader was killed within milliseconds of a reply, and the next leader lacked that write until the first was back.

**Cause.** A write was answered once it was on the leader's disk alone.

**Fix.** On the cluster port, a reply is held until a second home has confirmed the leader's last write to its keys' hash slots. So reads wait as writes do, and only for their own hash slot. The handover collects
from all homes in reach. If no home confirms within 0.4 s, the reply leaves, and nothing more is held in that range until that write has been confirmed. With no other home linked, nothing is held.

Waiting for all that the cell had written in the range would have needed no table, but would have made every read of a busy cell wait.

**What is left.** Writes that were answered while no home confirmed promptly. A dead leader also takes with it what it had read ahead of a ship's backlog, until the next one has fetched or merged that.

**Tests.** In the `sessions` tests, `leaders::what_a_leader_has_shown_outlives_it` and `leaders::homes_that_confirm_nothing_hold_up_one_reply_for_a_moment_and_no_other`.

**Cost.** A write on the cluster port takes a round trip to the nearest home and that home's sync longer, and its sync between homes is no longer batched. 128 KiB for each leader.
