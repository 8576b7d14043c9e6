# `undelete` and `export` missed a ship behind a neighbour that does not carry it

**Found by** a model, as tester, on real cells.

**How it showed.** The ship showed as linked. `undelete` undid its removal, and `export` lacked its writes and named nobody.

**Cause.** A cell is linked if any chain of links leads to it. But a neighbour that carries no link passes on only the ranges that it holds.

**Fix.** `MESH FLEET` has `lacks_a_home`. It is also true of a ship with no link to the core if a linked cell of its convoy holds less than it does. Both tools take such a ship for dark.

**Test.** `transfer::undelete::a_ship_behind_a_neighbour_that_passes_on_none_of_its_keys_counts_as_dark`.

**Cost.** No cell of the core knows the ship's way through its convoy, so one whose way is whole may be named too.
