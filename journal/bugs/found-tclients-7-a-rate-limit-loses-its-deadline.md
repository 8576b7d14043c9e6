# found/tclients-7: `INCR` and `EXPIRE` lock users out for good

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Clients of three linked depots sent `INCR`, and `EXPIRE` if that gave 1. With no fault, 2 and 5 of 300 counters ended with no deadline.

**Cause.** A second depot had the first `INCR` but not yet the `EXPIRE` when it counted. By the rules of merging, a write that has not seen a deadline outlives it.

**Open. No fix is known that keeps the other promises.** Send `EXPIRE … NX` after every `INCR`. An increment that outlives one window then counts in the next, and ends with that.

**Two histories.** A counts 1, B hears of it, A sets the deadline, and B counts 2. Their link then brings both writes.

1. The link was only lagging. The rate limit needs B's increment to end with the deadline.
2. The link was cut for that time. `EXPIRE` ‖ a write promises that the increment outlives it.

Both cells see the same bytes at the same times. They could differ only if `INCR` or `EXPIRE` waited for the link, which a write to a held key must not.

**Tried and undone.** A home that gave a counter its first deadline looked at it five times in 3.5 s, and put the linked homes' increments under that deadline, by closed claims. It had to include those whose life a second
first writer had replaced. The find's script then locked nobody out in 4 runs. But it told the two histories apart by a timer, so a short pause of a link lost a confirmed increment.

Setting the deadline again a moment later would only move the race, since a new life takes the time from the writes that it has not seen.

**Tests.** `sessions/rate_limits.rs` has the recipe, and `a_counter_keeps_the_deadline_that_its_first_writer_gave_it` is expected to fail.

**A second model's verdict.** The histories hold: the two writes are concurrent in both, and the merge table demands this result. Holding back a new counter's first increment for a window would make it rarer, since the other depot would count 1 and set its own deadline. That would not end it, and a lone write must leave at once (P58).
