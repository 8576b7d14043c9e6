# sessions-12: a move shuts a range until the old home's last writes have crossed

**This is open.** It costs refusals, and no data or wrong answer.

**How it showed.** It was a documented failure of 0.3.0. While neither sync nor a fetch gets through between the old home and the others, a cell that forwarded to the old home gives `BEHIND` for the whole range.

**Cause.** A home stops serving as soon as the map has it as leaving, and only then hands over. Requests go to a home that lacks what the cell has shown, and wait there.

**Why it is open.** No fix was tried. A leaver that goes on serving breaks what handovers and roll calls rest on, that its knowledge stands still. The map would need a state between active and leaving,
routers would have to prefer other homes during it, and a home whose writes outrun its link would need a time limit, after which the refusals return. That was too much for the end of a release.

It is narrower than it was: a new home becomes active only once it has what *every* linked home knew, so only writes made during its filling can be missing.

**Test.** `moving::a_move_refuses_nothing_while_the_old_homes_last_write_is_on_its_way` in `crates/core/session`, which is expected to fail.
