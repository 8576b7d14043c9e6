# mesh-9: a ship with a map from a lost history is never synced

**Found by** the list of known bugs of 0.3.0.

**How it showed.** Six depots were restored. The ship linked only to the one that does not vote, kept its later map, and its write never arrived.

**Cause.** Only voters looked at their peers' versions.

**Fix.** Every core cell does.

**Test.** `disks::a_ship_with_a_lost_map_is_heard_though_it_reaches_no_voter`.

**Cost.** None.
