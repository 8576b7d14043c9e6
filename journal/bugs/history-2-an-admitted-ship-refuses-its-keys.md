# history-2: an admitted ship refuses its own keys in the dark

**How it showed.** The black-box checker found it in 0.3.0. A ship whose link broke just after it had heard of its `ADMIT` gave `NOREPLICA`, also after a restart.

**Cause.** `RETIRE` forgets the cell's disk and listings. The ship then had no map that named its disk, and served nothing.

**Fix.** That of [mesh-10](mesh-10-release-then-hold-stops-a-dark-ship.md), which also holds under a map that has admitted the cell and names no disk yet.
It does not hold under one that names another disk, whose purse of stock would then have two takers.

**Test.** The second case of `comebacks::a_field_cell_that_is_listed_anew_serves_what_it_has_whenever_it_is_dark` in `crates/core/mesh`.

**Cost.** None.
