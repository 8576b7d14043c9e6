# tools-1, core-1 and half of core-2: holes in the fix of mesh-2

**Found by** testing the operator's tools and the core.

**How it showed.** `RETIRE` without `FORCE` still took the only copy of a write: of a ship that had gone dark, after the other depots restarted, of two homes in turn or at once, and of a ship that was linked to none of its homes.

**Cause.** A cell's word was one bit on a link. It ended with the link, was not saved, and did not say which home had the other copy.

**Fix.** Each core cell testifies which other homes have each part of its data, and whether it lacks a field cell's writes. That is saved, and judged against the present map. The change names the homes that were trusted, and the voters refuse it if one was retired meanwhile. A linked field cell that reaches no home of some range is refused too.

**Test.** In `leaving`: `of_two_homes_that_alone_have_a_write_only_one_is_retired`, `a_ship_that_is_linked_to_none_of_its_homes_is_not_retired`, and more steps in two tests of mesh-2.

**Cost.** A new note and a new change of the map. A dead depot needs `FORCE` once every home that it named has been retired or has got a new disk.
