# seeds-1: a home that is cut off from the voters never hears of a new hold

Found by the simulator, with seeds 732687, 803863 and 806283 on 0.5.0.

**How it showed.** A `STRICT` read at a home lacked a ship's write, though the two had been linked for seconds. The home was cut off from the other core cells, and the ship had been given the range since.
In the third seed the home had restarted with an older map than it had heard. Their link synced nothing for as long as that cut lasted, so default reads would have been stale too.

**Cause.** A link syncs a range only if both ends' maps list both. The ship had the later map, but a core cell took none from a field cell unless it had lost its own. It even checked the seal of that map, to ask the
voters whether they had lost it, and then threw it away.

**Fix.** A core cell that reaches no majority of the voters asks a field cell for a later map, and takes it under the core's seal (`needs_map_of` in `mesh/src/local.rs`). It asks again for each later one.

Refusing reads while such a ship is linked was the other choice. It would have shut the range at the home for the whole cut, and still passed no writes.

**Test.** The mesh's `relays::a_home_that_is_cut_off_from_the_voters_syncs_what_a_field_cell_has_come_to_hold_since`.

**Cost.** During such a cut, the whole map crosses one field cell's link for each version. A restored core cell that meets a field cell before the voters takes its map at once, as it would another core cell's.
