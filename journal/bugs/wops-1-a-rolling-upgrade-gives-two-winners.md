# A rolling upgrade gave locks two winners

**Found by** a model tester, on real cells.

**How it showed.** With no fault, about 30 of 14,000 locks and pops were decided twice while four depots were upgraded in turn.

**Cause.** A new cell passed over a leader as soon as that began to stop, and had the next home decide with no lease. Cells of 0.6.0, and new ones that had yet to hear, still used the leader.

**Fix.** Until the finish a cell chooses as 0.6.0 does, in `leader/unfinished_upgrade.rs`. The tester's script then had none in three runs.

**Cost.** Until the finish, such commands wait up to 1.3 s for a stopping leader's link to end, as in 0.6.0.

**Test.** `no_home_decides_beside_a_leader_that_stops_during_an_upgrade` in `sessions`.
