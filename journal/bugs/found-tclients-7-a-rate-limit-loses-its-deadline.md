# found/tclients-7: `INCR` and `EXPIRE` lock users out for good

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Clients of three linked depots sent `INCR`, and `EXPIRE` if that gave 1. With no fault, 2 and 5 of 300 counters ended with no deadline.

**Cause.** A second depot had the first `INCR` but not yet the `EXPIRE` when it counted. By the rules of merging, a write that has not seen a deadline outlives it.

**Fix.** A home that gives a counter its first deadline looks at it five times in the next 3.5 s. It puts the linked homes' increments that have no deadline under that one, by closed claims, which 0.6 reads too.
One server would have ended them in any order of the commands. So `EXPIRE` ‖ a write has this one exception. It leaves out field cells, a backlog, a range whose homes have lost a link in the last 10 s, and any key that was assigned or made to persist.

| option | why not |
| --- | --- |
| Have `INCR` or `EXPIRE` ask the other homes | A write to a held key must not wait for a link. |
| Set the deadline again a moment later | A new life takes the time from the writes under the old one that it has not seen, so the race would only move. |
| Change the rule of merging | A stored increment does not say whether its cell was dark. |

**Wrong at first.** Increments whose life had been replaced were left alone, and 1 user in 300 was still locked out. Two depots can both give 1, and the second `EXPIRE` may have seen the first.

**Cost.** Five reads of the key for each first deadline of a counter.

**What stays.** An increment that needs longer, or that a ship made, still outlives the deadline. `EXPIRE … NX` after every `INCR` covers those.

**Tests.** `sessions/rate_limits.rs`.
