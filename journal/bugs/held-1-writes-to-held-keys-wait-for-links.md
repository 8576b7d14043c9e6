# held-1: writes to held keys wait for links in more cases than the contract allows

**This is open.** It costs time and refusals, and no data or wrong answer.

**Found by** comparing the waits that the fixes record with the contract. That allows a `MULTI` that reads, a `STOCK.TAKE` beyond the share, and an old disk that is catching up.

**How it shows.** [Guarantee 5](../../docs/guarantees.md#5-a-dark-cell-takes-writes-and-drops-none) lists the other waits.

**Cause.** Each keeps another promise.

| wait | without it |
| --- | --- |
| for what forwarded requests were shown, also after a restart | A removal misses an answered write, or a sum lacks it: [sessions-8](sessions-8-a-restart-forgets-answered-writes.md). |
| for an `UNCERTAIN` write | That undoes the later one: [tclients-1](tclients-1-a-held-removal-passes-an-uncertain-write.md), [tcore-1](tcore-1-a-restart-forgets-unanswered-writes.md). |
| behind a read in its pipeline | The read could show the later write. |
| at a home that slows its writers | Another home falls ever further behind. |
| on a cluster port | A new leader lacks what the old one showed: [sessions-13](sessions-13-a-dead-leaders-last-writes.md). |

**Narrowed.** Another connection's [lost decision](../lost-decisions.md) holds up no write until its client is told. Unless over 16,384 keys were used on the link, only [the keys that were forwarded](sessions-12-a-move-shuts-a-range.md) now wait, until the cell restarts. Letting sums pass after a restart was tried, and gave wrong sums (sessions-8).

**What cannot be mended.** Here two promises collide, and the wait is the only way that gives no wrong answer.

- After a forwarded `INCR` gave 1, the next must give 2, and a `DEL` must take it. The cell has neither the value nor the write, so it must hear from the link. The same holds after an `UNCERTAIN` write. Once the link is down, the write goes on.
- Replies come in order, so one behind a read that waits cannot leave earlier, whenever the write runs.
- A cluster client's session spans cells, so a leader must hear that no other answers. The ordinary port takes those writes without that wait.

**What could be, and was not tried.** The wait of the other keys beyond that count, and of all keys after a restart, needs a record of each forwarded key, on the disk too. A home that did not slow its writers would leave another ever further behind, and its reads refused.

**No longer refused.** A request that no fetch has served 0.65 s before its deadline goes to a home that has promptly said that it has all that is owed (`forward/src/asking/held.rs`).
It is the last resort, since each such write is owed anew. Stock and tokens do not go, nor does a request of which some key lacks nothing.

**Two histories.** A forwarded `EXISTS k` gave 1, and the ship now holds `k` without that write. Another cell had set it to 5 in one history, and to 7 in the other. The ship has the same bytes and replies in both, and the next `INCR` must give 6 or 8.

**Tests.** `held::a_write_to_a_newly_held_key_goes_to_its_home_…` and the one after it, in `sessions`, fail without that. `after_a_restart_no_write_…_waits_for_one_that_was_forwarded` is expected to fail, and so is `held_behind_links::a_held_write_passes_a_read_of_another_key_that_waits_for_a_backlog`. The other waits have no test of that kind.
