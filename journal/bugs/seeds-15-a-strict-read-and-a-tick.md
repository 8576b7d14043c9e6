# seeds-15: a stale STRICT read, and a tick that goes back

**Found by** the simulator, in two of 9,500 fresh seeds from 76000000. Both replay on `e39f4238`, with `cellmesh-sim trace SEED`. Shrinking gave no result in minutes, so both were traced whole.

## The read, seed 76008643

**Mended.** A `STRICT` read at a ship lacked an increment that two depots in its reach had had for 9 s.

**Cause.** The ship's home was cut off from the other depots, while a move made one of those a new home of the range. A cut-off home takes a ship's later map, unless that takes a range from it. This one declined it, and still had the new home as joining.
A ship syncs with a second home only if its own names that as apart, and a home named only the active homes of its own map. So the ship took the silence to mean that the two exchanged writes.
It was more than a stale read: the ship got none of the new home's writes for as long as the cut lasted.

**Fix.** A home that has declined a map also names that map's active homes, unless it syncs with them (`add_apart_by_declined_map`). With only that change, the seed passes on `e39f4238`, and its trace first differs where the ship attaches to the new home.

**Not chosen.** The ship could distrust a home whose map is older than the range's list. That is so for a moment in every move, and each ship would then dial a second home.

**Test.** `relays::a_ship_syncs_with_a_new_home_that_its_own_does_not_know_to_be_active`, in `mesh`. Only some ships' names show it, since a ship that prefers the new home hears from that one that the old is apart.

**Cost.** None while the core is whole.

## The tick, seed 76002059

**Mended.** `MESH SENT` at a field cell went from 1 back to 0, with no new write. It is not [merging-3](open-merging-3-a-depots-write-takes-ticks-away.md), since nothing was fetched.

**Cause.** The cell was being filled by a home and a neighbour at once. The neighbour's frame had removals without names, by writes that no home had. That is [sent-1](sent-1-a-neighbours-removals-have-no-names.md).
The frame lay around just that key, so its removals were listed under the key's name, and the oracle's excuse for nameless removals did not apply.

**Fix.** That of sent-1: the frame carries the names. They also clear what a frame of one key has listed.

**Test.** `sent::nor_is_it_if_that_neighbour_has_an_unsent_write_and_leaves_out_the_names_of_old_removals`, in `sessions`, fails on `e39f4238`. Its frames span the range. None of the written cases has a frame of just one key.
