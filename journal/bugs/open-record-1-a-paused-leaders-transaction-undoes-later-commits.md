# open/record-1: a paused leader's transaction undoes later, confirmed commits

**Found by** a model, as tester. 0.7.0 has it too.

**How it showed.** A leader was paused for 2.5 s inside a transaction under `WATCH`. The next leader confirmed some 20 commits. When the first went on, the counter went back from 26 to 4 at every cell, in 12 of 12 rounds.

**Cause.** The lease was checked when the keys were locked. Each assignment took its time later, raised to the latest that any thread had written or merged.
Scripts had the same gap, and so had a cluster port, which checked its lease once for a whole turn.

**Fix.** The time is fixed before the check, and a write that has outlasted its leader's lease is undone. See [the decision](../held-up-work.md). The same steps now fail in 0 of 6 rounds.

**Tests.** In `sessions`, `held_up::a_paused_leaders_decision_undoes_none_of_the_next_leaders` and `held_up::nor_does_its_write_for_a_cluster_client_or_the_rest_of_that_pipeline`.
`frames::a_command_keeps_its_time_…` in `replica`. Every seed of the simulator's play of sessions.

**Cost.** Two more readings of the clock for a cluster client's write, and one for a decision. A transaction or script during which the lease lapses runs again, or gets `BEHIND`.
So does one at a cluster port that goes on for most of a second after the leaders have changed.
