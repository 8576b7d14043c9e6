# open-operator-3: a drain ends while the depot still owes popped jobs

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/operator`.

Rank B: a pop whose answer a ship's line dropped, and a depot whose slots were moved away before its drain. Breaks P153 and P42, and queues.md: "its drain ends only once it has handed the rest on".
Script: `a_drain_after_a_move_loses_the_jobs_of_a_lost_pop.py`. 3 of 3.

`drain --wait`, SIGTERM and `retire` without `--force` all succeed. **5 of 9 jobs are gone**, and `lost_disks` is empty. It needs the stop to follow within about a second, as in a script.
With other slots left to drain, the pledges left in time.

Cause: only the handover of a range waits for pledges (`core/mesh/src/handover.rs:107`). With no range left, `cellmesh/src/admin.rs:182` and `may_have_writes` (`core/mesh/src/fleet/orders.rs:199`) pass at once, before `bequeath` (`core/session/src/leaders/deciding/returns.rs:236`) has had its rounds.
