# sess-5: a depot with a full disk goes on leading

Found by testing sessions.

**How it showed.** With one of three depots full, a cluster client got `MISCONF` for a third of its keys, though each had two healthy homes.

**Cause.** The layout of leaders knew only whether a home is up.

**Fix.** A core cell says on the fleet's board that its disk takes no writes, so all come to the same leaders. It then leads only if no other cell can. The handover needs no write.

**Test.** `leaders::a_leader_whose_disk_is_full_gives_way_to_a_home_that_takes_writes` in the `sessions` tests.

**Cost.** One flag in what core cells tell of their links. Writes get `MISCONF` until that has spread, which takes a fraction of a second.
