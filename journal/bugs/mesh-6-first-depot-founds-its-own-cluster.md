# mesh-6: the first depot founds a cluster of its own

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A cluster began with one depot and grew to three. With a new disk, the first depot said "no such key" and took `SET … NX`. Restored
from a backup of its lone days, it answered from the old disk, and its old map replaced the cluster's.

**Cause.** Adding a cell leaves the other cells' settings alone. So the first depot's settings, and its old map, name no other cell, and "nobody is
unheard" was true at once. That was taken as proof that there was no cluster to join.

**Fix.** Voters with no map form a cluster only at a first start or on `MESH RESTOREVOTERS`. Having heard of a Raft group is no longer enough
either: a restart in the dark could have kept the group and lost the map. A voter that has a map but no vote, or that runs on a copy and knows of no other
voter, gives other cells 3 s to dial in. A copy that is a range's only home waits for them too before it serves.

Rewriting the other cells' settings in `provision` was rejected, since the contract says that it leaves them alone. Making a group that a copy has
founded lose to a running one was considered and not built: maps are ordered by version alone, everywhere. So a restored lone depot that reaches nobody
still goes on from its old map, as any old disk does in the dark. After the heal the others take that map, hand their data over and have their operators' decisions recalled.

**Tests.** `growing::the_first_depot_on_an_empty_disk_founds_no_cluster_of_its_own`, `growing::a_backup_of_the_first_depot_gives_way_to_the_cluster_that_has_grown`
and `voters_that_have_lost_every_map_wait_for_an_operator`. All fail on 0.3.0. Two older tests demanded that wiped voters form by themselves. They now demand
that they do not.

**Cost.** A cluster whose disks are all wiped needs `MESH RESTOREVOTERS`. A restored lone depot serves a few seconds later.

## Two more cases

A later trial found both.

| how it showed | cause | fix | test in the mesh's `old_disks` |
| --- | --- | --- | --- |
| On a device's snapshot from its lone days, the depot said "no such key" for its first 0.3 s. | Nothing tells such a disk from one that was only stopped, and it knows of nobody to dial. | A lone core cell with a `peer` address gives others 1.9 s to dial in at every restart. | `a_snapshot_of_a_lone_home_waits_for_the_cells_that_came_later_to_dial_in` |
| A copy that had founded a map in the dark said so for about a second after its links came up. | It asked the others only once its map had listed them. | A core cell says where it has data that its peer's map does not list. A lone home in doubt serves nothing there until it has the answer. | `a_copy_of_a_lone_home_whose_map_wins_catches_up_with_the_cells_that_came_later` |

**Cost.** A cluster's only core cell serves 1.9 s later after a restart. A field in a cell's standing.
