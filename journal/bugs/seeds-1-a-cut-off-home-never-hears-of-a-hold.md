# seeds-1: a home that is cut off from the voters never hears of a new hold

Found by the simulator, with seeds 732687, 803863 and 806283 on 0.5.0.

**How it showed.** A `STRICT` read at a home lacked a ship's write, though the two had been linked for seconds. The home was cut off from the other core cells, and the ship had been given the range since.
In the third seed the home had restarted with an older map than it had heard. Their link synced nothing for as long as that cut lasted, so default reads would have been stale too.

**Cause.** A link syncs a range only if both ends' maps list both. The ship had the later map, but a core cell took none from a field cell unless it had lost its own. It even checked the seal of that map, to ask the
voters whether they had lost it, and then threw it away.

**Fix.** A core cell that reaches no majority of the voters asks a field cell for a later map, and takes it under the core's seal (`may_use_map_of` in `mesh/src/local.rs`). It asks again for each later one.

A later trial broke the first version (vsync-2). A later map may also move a range away from that cell, which then stopped serving it though it reached no new home. Such a map is now declined. If the cell has a link
to another core cell, which would get the map from it, it declines one that takes a range from any core cell.

Refusing reads while such a ship is linked was the other choice. It would have shut the range at the home for the whole cut, and still passed no writes.

**Test.** The mesh's `relays::a_home_that_is_cut_off_from_the_voters_syncs_what_a_field_cell_has_come_to_hold_since` and `a_cut_off_home_takes_no_ships_map_under_which_it_or_a_home_beside_it_would_stop_serving`.

**Cost.** During such a cut, the whole map crosses one field cell's link for each version. A restored core cell that meets a field cell before the voters may take its map at once, as it would another core cell's.

## When the map is declined

**How it showed.** The link then synced no new hold. Nor did it sync a range that the later map has the home as leaving, though the home still served it and took writes there.

**Fix.** The home keeps the latest map that it has declined, until it has one as late or reaches the voters. It serves by its own. A link to a field cell syncs what the home has by its own map and the field cell holds by either.
The field cell would not attach to a home with an older map, or to one that is leaving, so the home attaches (`attach_by_declined_map` in `mesh/src/attach.rs`). The field cell needs no new rule, since its map lists both.

A frame does no harm at the wrong cell, and the home vouches for no joiner by that map. Two things did need care:

- The home's answer to a roll call bounds what dark cells may have, by the cells that its map lists. While it has a declined map, it counts all that it has.
- A field cell that starts asks whoever syncs with it, and would wait for ever for this home, whose map does not list it. So it asks no core cell with a map from before its listing.

**Tests.** `relays::a_home_that_declines_such_a_map_syncs_the_holds_that_are_in_it` and `a_home_that_serves_a_range_by_its_old_map_syncs_it_with_a_field_cell_that_knows_it_to_be_leaving`.

**Cost.** Several such homes of one range may each attach to a field cell, which then sends its writes to each.
