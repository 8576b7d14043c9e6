# found/tclients-7: `INCR` and `EXPIRE` lock users out for good

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Clients of three linked depots sent `INCR`, and `EXPIRE` if that gave 1. With no fault, 2 and 5 of 300 counters ended with no deadline.

**Cause.** A second depot had the first `INCR` but not yet the `EXPIRE` when it counted. By the rules of merging, a write that has not seen a deadline outlives it.

**Fixed between linked homes, after 0.7.0,** by letting that `EXPIRE` wait. Across a cut, and at a field cell that holds the key, the merge table still holds: send `EXPIRE … NX` after every `INCR` there.

**Two histories.** A counts 1, B hears of it, A sets the deadline, and B counts 2. Their link then brings both writes.

1. The link was only lagging. The rate limit needs B's increment to end with the deadline.
2. The link was cut for that time. `EXPIRE` ‖ a write promises that the increment outlives it.

Both cells see the same bytes at the same times. They could differ only if `INCR` or `EXPIRE` waited for the link, which a write to a held key was not allowed.

**Tried and undone.** A home that gave a counter its first deadline looked at it five times in 3.5 s, and put the linked homes' increments under that deadline, by closed claims. It had to include those whose life a second
first writer had replaced. The find's script then locked nobody out in 4 runs. But it told the two histories apart by a timer, so a short pause of a link lost a confirmed increment.

Setting the deadline again a moment later would only move the race, since a new life takes the time from the writes that it has not seen.

**Fix.** The `EXPIRE` runs at once, and its reply is held. The home asks each other home that it hears what that has written at the key, and gets the answer once the deadline is on that disk. When it has those writes, it claims
the increments that are under no life, and only then replies (`work/stragglers.rs`). Each claimed increment was made before the reply, so the limit of time decides only how long the reply waits.

**The first version passed the find's script, and left 103 of 1,000 counters** with no deadline when six clients raced at three depots. Several depots count 1, so several set a deadline, and a later one replaces the first.
That `EXPIRE` did not wait, since the counter had a deadline, and the claim left out increments that were made under a replaced life. Now a depot also waits if it has counted, and the counter's deadlines are all others' and began under 2 s ago.

| not chosen | why |
| --- | --- |
| The other home claims its own increments when the question comes. | A link that was paused brings the question after the reply, and a confirmed increment would be lost again. |
| Ask first, and then set the deadline. | An increment between the answer and the deadline's arrival is missed. |
| Send increments of counters with no deadline to a leader. | Every hot counter would have one writer. |
| Send that `EXPIRE` through the cell's router. | A pipeline would take a round trip for each counter. |

**Cost.** One round trip for a counter's first deadline, shared by a pipeline, and a second look at the key for each `EXPIRE` at a depot. The question needs protocol 8.

**Left.** [merging-1](open-merging-1-rate-limits-keep-no-deadline.md) added moves, restarts, `HINCRBY`, `ZINCRBY` and `GETEX`. It does not cover a deadline that a script sets. A script's increments all run at the leader.
A deadline that is renewed later is an ordinary `EXPIRE`, and a write that crosses it outlives it.

**Tests.** `sessions/rate_limits.rs`. `a_counter_keeps_the_deadline_that_its_first_writer_gave_it` fails without the fix.

**A second model's verdict.** The histories hold: the two writes are concurrent in both, and the merge table demands this result. Holding back a new counter's first increment for a window would make it rarer, since the other depot would count 1 and set its own deadline. That would not end it, and a lone write must leave at once (P58).
