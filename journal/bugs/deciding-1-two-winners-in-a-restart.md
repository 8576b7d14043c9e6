# deciding-1: two depots won one lock during a clean restart

It was a wrong answer. No write was lost beyond the usual merge.

**How it showed.** `tests/promises/check.py --trials deciding --seconds 0 --seed 7` failed in one of two runs, on starved cores. The stop took 7.6 s, and the second win came just before the new process answered.
Splits, moves and drains gave one winner, as does the quick restart in `cells/deciding.rs`.

**Causes.** Deciding work could run with no lease while another home had one.

1. A cell that had long failed to dial the leader sent its work to the next home as plain work. A leader that returns gets its links one by one, so for a moment both homes decided. This fits the timing.
2. A home that knew of the returned leader only from others decided at once, and that leader could take over without it.
3. A leader kept its lead all through its stop, and decided for its own clients. The other cells gave up on it after 1.3 s.

**Fix.** The work keeps its key, and says only that the leader is waived. A home that stands in holds up that leader's takeover, and after one it sends such work back for 8 s, while the leader renews its lease. The longest pause
between dials is 1.5 s. A cell that begins to stop gives up its leads at once, for cluster clients too. Both tests in `sessions/deciding.rs` fail without the fix.

| other option | why not |
| --- | --- |
| Never stand in for a leader that is running | A cell whose one link is broken could decide nothing, for good. |
| Bar standing in from the moment that the leader is named | A leader that is linked but still catching up would cause refusals. |

The first version sent a returned request again at once, which looped within one cell. Tries are now 5 ms apart or more.

**A fourth cause** showed when the outside check tried that fix. Deciding went by the leases of cluster clients, which are for whole hash slots. A tag that has a slot of its own usually begins inside one, and after a move
its leader had no lease at all. The new bar then refused its work too. Deciding now has leases of its own, by position. They follow the order in which cells route, and need no cluster port.

A cell that waited over 1.3 s for its lease still decided without one. [One protocol](../deciding-in-one-place.md) has since replaced all of this, and the tests remain.
