# sess-5: a depot with a full disk goes on leading (open)

Found by the tester of sessions.

**How it showed.** With one of three depots full, a cluster client got `MISCONF` for a third of its keys, though each had two healthy homes. Nothing is lost. Stopping that depot ends it.

**Cause.** The layout of leaders knows only whether a home is up.

**Not fixed.** No fix was tried. All core cells must name the same leaders, so the state of each disk would have to reach them all, and the handover would have to work from a cell that can save nothing.

**Test.** `leaders::a_leader_whose_disk_is_full_gives_way_to_a_home_that_takes_writes` in the `sessions` tests is expected to fail.
