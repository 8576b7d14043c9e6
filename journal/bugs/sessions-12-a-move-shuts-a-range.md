# sessions-12: a move shuts a range until the old home's last writes have crossed

**This is open for the keys that were used.** It costs refusals, and no data or wrong answer.

**How it showed.** It was a documented failure of 0.3.0. While neither sync nor a fetch gets through between the old home and the others, a cell that forwarded to the old home gives `BEHIND` for the whole range.

**Cause.** A home stops serving as soon as the map has it as leaving, and only then hands over. Requests go to a home that lacks what the cell has shown, and wait there.

**Fix, for quiet ranges.** The router notes the positions that each link has answered for. When a range's requests go elsewhere, it owes the old home's knowledge only there, beside what listings, notifications and earlier debts
have shown of every key.

The first form closed more sessions: one that the new home had answered counted as a witness of what the old one then lost. A session now remembers who answered it last in each part of the ring.

**Fix, for busy ranges.** With over 16 positions in a range, such a debt would be too long to cross with each need and be walked by each check. So the whole range is owed, and the positions go with the debt.
A stream is told the debt once. A request for an unused key says that it needs nothing, if the server is known to have what was shown of every key.
Beyond 16,384 positions on a link everything counts as seen, and the link counts afresh after 10 s.

A first form told each request the need at its own key. It was dropped, since just after a failover each request would have carried a whole vector over a thin link.

To check the new path, the limit of 16 was set to 0, so that every change of server took it. `orders::` then passed 100 cases, and the simulator 400 seeds.

**Cost.** A lookup for each forwarded answer while a link counts, up to 16,384 positions in memory for each link and each debt, and 1 KiB more for each session that forwards.

**What is open.**

- A key waits that was used, and had [changed](../leaving-a-silent-home.md) since the last report which the new server has.
- So does every key of the range after a listing that the new server is behind, after over 16,384 keys on the link within its last 1,024 reports, and in a transaction whose ranges have different servers.

**Why.** If a client keeps writing a key, and nothing crosses between the homes within 2.9 s, the new home lacks the last write whenever the switch is made. So the move is put off for as long as that lasts, or a request is refused,
or the forwarding cell carries the key, which needs a new message. Putting it off needs a leaver that goes on serving, but handovers and roll calls rest on its knowledge standing still. The map would need a state between active and leaving. Neither was built.

It is narrower than it was: a new home becomes active only once it has what *every* linked home knew, so only writes made during its filling can be missing.

A used key is fetched, so a sync that stands still refuses none: `a_move_refuses_no_used_key_while_only_…`. The refusal needs fetches to fail for 2.6 s too.

**Tests.** `moving::` in `crates/core/session`. `a_move_refuses_no_key_that_was_used_…` is expected to fail.
`held::a_home_that_returns_with_an_answered_write_…` had relied on another key's write waiting until the home was given up. It now waits for that itself, and the test after it has the home return at once.
