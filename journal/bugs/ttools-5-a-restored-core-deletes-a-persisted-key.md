# A restored core deleted a key that a dark ship had made permanent

**Found** by the tester of the tools.

**How it showed.** The depots were backed up, and a ship was then given a hold, went dark and ran `PERSIST`. The depots were restored, and the old deadline
passed. When the ship returned, the key was gone everywhere, and nothing listed it.

**Cause.** The restored map did not list the ship, so no roll call waited for it. Keys were kept for a lost replica only if the map said that one was lost.

**Fix.** A home that starts on an old disk or a copy keeps the keys that it has then for the horizon, as after a lost replica. Every home does so after the
voters are founded again.

**Test.** The mesh's `made_apart::a_core_that_has_forgotten_a_hold_keeps_the_expired_keys_that_the_ship_may_have`.

**Cost.** Those keys stay stored for up to the horizon after they expire.

**Limits.** A snapshot of a device that nothing gives away is not noticed.

A range that then moved to a home that was not restored did not wait there. It does since the map's note of a restore [counts as a loss](utools-3-a-restore-loses-a-longer-life.md):
`made_apart::a_range_that_leaves_a_restored_home_keeps_its_expired_keys`.

**Still open.** If the forgotten ship stays dark for longer than the horizon, a round closes without it too. A number that it has set is then off by the amount that
`MESH CONFLICTS` lists, as after a backup that is older than the horizon. A restored core cannot know whether it has forgotten a cell, so it could wait for one only
by never collecting again. To wait until every field cell in the restored map has been heard would not do: a ship that was added after the backup is not in that map, and
the core's disks are then the same as if it had never existed. `made_apart::known_bug_a_forgotten_ship_that_stays_dark_beyond_the_horizon_merges_like_an_old_backup` shows it.
