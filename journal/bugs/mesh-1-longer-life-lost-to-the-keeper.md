# The keeper deleted a key that a ship had given a longer life

**Found** in the list of known bugs.

**How it showed.** A ship ran `PERSIST` in the dark, and the key was gone after the merge. The key had come home by courier, or the ship had read it
ahead of another's backlog, or the ship was retired and admitted again.

**Cause.** The bound on what a dark cell may have counted only the replica's knowledge when the link ended, and files that were packed. No roll call
waited for a retired cell or a replaced disk.

**Fix.** The bound now has the dark cell's own writes, the knowledge of unpacked files, and all that was fetched ahead. After a loss of a replica, each
home notes what the range had, and keeps those keys for one horizon of running time.

Each replica could have reported the writes of the cells that it has no link to. But a ship links to one home only, so every ship's keys would wait
for any dark cell. The keeper adds them for the cells that did not answer.

Treating a lost replica like a dark one would keep every expired set, hash and document for ten days after each new disk. Only keys that hold a write
from before the loss are kept.

**Tests.** `longer_lives::a_key_that_came_by_courier_waits_for_the_ship_that_sent_it`, `longer_lives::a_key_waits_for_the_ship_that_read_it_ahead_of_a_backlog`
and the mesh's `expiry::a_key_that_a_lost_replica_had_is_kept_for_the_horizon`.

**Cost.** Expired keys that a range had at a loss stay stored for the horizon. A home that joins such a range later starts that wait anew. One note for
each such range.
