# sessions-12: a move shuts a range until the old home's last writes have crossed

**This is open for busy ranges.** It costs refusals, and no data or wrong answer.

**How it showed.** It was a documented failure of 0.3.0. While neither sync nor a fetch gets through between the old home and the others, a cell that forwarded to the old home gives `BEHIND` for the whole range.

**Cause.** A home stops serving as soon as the map has it as leaving, and only then hands over. Requests go to a home that lacks what the cell has shown, and wait there.

**Fix, for quiet ranges.** The router notes the positions that each link has answered for. When a range's requests go elsewhere, it owes the old home's knowledge only there, beside what listings, notifications and earlier debts
have shown of every key. With over 16 positions in a range or 1,024 on a link it owes everything, as before, and counts afresh after 10 s. A longer list would have to cross with each need and be walked by each report.

The first form closed more sessions: one that the new home had answered counted as a witness of what the old one then lost. A session now remembers who answered it last in each part of the ring.

**Cost.** A lookup for each forwarded answer while a link is quiet, and 1 KiB more for each session that forwards.

**Why the rest is open.** A key that was used must wait, unless the old home goes on serving. A leaver that goes on serving breaks what handovers and roll calls rest on, that its knowledge stands still. The map would need a state between active and leaving,
routers would have to prefer other homes during it, and a home whose writes outrun its link would need a time limit, after which the refusals return. That was not built.

It is narrower than it was: a new home becomes active only once it has what *every* linked home knew, so only writes made during its filling can be missing.

**Tests.** `moving::` in `crates/core/session`. `a_move_of_a_busy_range_refuses_nothing_while_the_old_homes_last_write_is_on_its_way` is expected to fail.
`held::a_home_that_returns_with_an_answered_write_…` had relied on another key's write waiting until the home was given up. It now waits for that itself, and the test after it has the home return at once.
