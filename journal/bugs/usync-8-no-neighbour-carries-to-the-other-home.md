# usync-8: a field cell that reaches one of two split homes asks no neighbour for the other

Found by testing sync. It is a rest of [core-2](core-2-no-sync-through-a-cell-that-is-no-replica.md).

**How it showed.** Two homes were cut apart. A ship reached only the first, and its neighbour, which held another range, only the second. A write at the second was still missing at the ship after 80 s.

**Cause.** A field cell asked its neighbours to carry a link only for ranges in which it reached no home at all.

**Fix.** It now asks for every home that it exchanges no writes with, unless a neighbour that holds the range does (`plan_neighbors` in `mesh/src/attach.rs`).

**Test.** The mesh's `relays::a_field_cell_that_reaches_one_of_two_split_homes_asks_a_neighbour_for_the_other`.

**Cost.** While a home is down for over 5 s, the neighbours of its field cells dial it too.
