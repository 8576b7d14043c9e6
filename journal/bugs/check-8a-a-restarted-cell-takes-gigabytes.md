# check-8a: a restarted cell takes gigabytes while slots move

**Found by** the check of the promises, in [seed 106351, round 9](check-8-what-the-last-check-left.md).

**How it showed.** A ship with `--memory 256MiB` peaked at 4,326 MiB. With an allocator that printed a backtrace at each new peak, `check.py --faults backlog,move,split,hold,kill,flap --gap 0.3` showed it again
at two depots within eleven rounds. Backlogs and reading ahead, which were suspected first, had no part in it.

**Cause.** After a restart, each route lists the replicas that the earlier run sent writes to ([tcore-1](tcore-1-a-restart-forgets-unanswered-writes.md)). A change of a range's replicas cuts a route at the
borders inside a tag, and joins the parts again. Each part got the whole list, and the join appended them. So the list doubled with each change while a replica was unheard, and each entry then sent a probe.

**Fix.** A route lists each replica once.

**Test.** `asking::route::tests::a_route_that_is_cut_and_joined_again_awaits_each_replica_once` in `crates/core/forward`.

**Cost.** None.

**The refusals showed again** on 0.5.0, in round 1 of the promise check's seed 51313 (`long-backlog,rolling-restart,move` at `--pace 0.4`, on crowded processors). Default reads that a depot and a ship forwarded got `BEHIND`
until 25 s after the last restart, when the cluster became level. That is not traced.
