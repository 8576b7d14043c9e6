# A restored core deleted a key that a dark ship had made permanent

**Found** by testing the tools.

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

## Darkness beyond the horizon

**How it showed.** If the forgotten ship stayed dark for longer than the horizon, the key went all the same, and a round closed without the ship.

**Fix.** When a voter is restored, or the voters are founded again, the map notes every field cell as awaited (`map/src/awaited.rs`). While one is, the map closes no round, and the waits above do not end.
A field cell says that it has been heard once its map has every decision of the lost ones that it had, so its holds are back by then. Neighbours pass that on (`mesh/src/awaited.rs`).

| option | why not |
| --- | --- |
| Each keeper waits until the fleet shows the ship as linked | The ship's lost map may not have been recalled yet, so it needs a timer. A range that moves would need the list too. |
| Waiting after a restore of any core cell | The map is lost only with its voters. The other 35 depots of 40 would stop collection for nothing. |
| Waiting only after most voters were restored | Their restores reach the map one by one, and a snapshot's may never. |
| A flag in each cell's entry | The recall of decisions goes by when an entry last changed. |

**Tests.** `made_apart::a_forgotten_ship_that_stays_dark_beyond_the_horizon_merges_exactly` and `collection_goes_on_once_such_a_ship_is_retired_and_waits_for_no_cell_behind_a_neighbour`.

**Cost.** After such a restore, one field cell that stays dark holds back the rounds of every range, not only of its own. So does one that only couriers reach.

**Limit.** A ship that was added after the backup is not in the restored map, and the core's disks are then the same as if it had never existed. It merges exactly within the horizon, or once any cell with a later map has linked.
