# merges-8: reads stay stale across a working link that syncs nothing

Found by the list of known bugs.

**How it showed.** Four homes under a partial partition, or two neighbours on different sides of a split core, gave old values after 75 s with `caught_up` true.

**Cause.** Goals flow only where a range is attached, and the attachments need not have been connected.

**Fix.** That of [storage-1](storage-1-a-full-depot-stops-sync.md). Two linked homes stay apart only if an earlier home joins them, which by induction connects all that are linked.
Homes tell their field cells which homes they do not reach. Those attach there too, or failing that to their neighbours.

**Tests.** In `relays`: `four_homes_stay_connected_under_every_partition_that_leaves_them_a_way`, `a_field_cell_attaches_to_both_sides_of_a_split_core_but_only_once_to_each`
and `neighbours_sync_exactly_while_no_home_joins_them`. The simulator now takes any working link between two replicas for reach, whether it syncs or not.

**Cost.** While the core is split, a field cell that reaches both sides sends its writes twice.
