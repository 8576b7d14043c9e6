# faults-9: a lost write is needed again, and a backlog is due too soon

**Fixed. Found by** `forwarding::pools_outlive_a_home_…` in `cells`, once, and by `cellmesh faults --duration 15m --seed 2 --core 4 --copies 2 --horizon 2s` on 084a8b4a. No answer was wrong.

## After a home's loss

**How it showed.** One of five depots was cut off, and a minute later some connection at another had still not had twenty increments in a row answered. In the fault suite, three reads got `BEHIND` from 6 s after a home had died.

**Reproduced** by a [third play](../../docs/simulator.md#outages) of that shape, in 2 of its first 60 seeds. Neither real run was traced, so those only fit it.

**Causes.**

1. A sighting covers its whole range, and is the floor of a few keys. With up to 16 such keys, a check looks only at those, so the loss was taken out only there. The sighting kept the lost write everywhere else.
   Seconds later it was folded into the base, or more keys came, and every request of the range needed that write again.
2. A request that is held for 0.2 s has its route's debt worked out anew, which would have found the loss. That was skipped while a check was under way. But a route whose first home is dead is always being checked, and then asks nobody.

**Fix.** A loss confines its writers' entries to the keys whose floors they are. A held request has the debt worked out whatever the check does, at most every 0.2 s for a route.
The second is still needed: if the next home has fetched the shown keys, nothing is lost until the fold.

| other option | why not |
| --- | --- |
| Let the debt always cover the whole range | A ship with a backlog would forward a range until all of it had merged, for one key that was shown. |
| Take the loss out everywhere | A key that was shown after the check's goal would lose its floor, and its witnesses would go on. |

**Wrong guesses.** A pin of the lost home. Two homes that each have a fetched key which the other lacks: they fetch from each other. A silence that never ends.

**Tests.** In `sessions`, `steering::a_write_that_went_with_its_home_…` and the one after it. Both got `BEHIND` for good from the 1,023rd key on.

## Behind a long backlog

**How it showed.** In round 22, five requests that read held keys got `BEHIND` at a returning ship. They had waited since 51.7 s after it went dark, and writes are due after 54 s.

**Cause, by reading.** After many splits and restarts a timeline counts as large, and its far steps are 2 s wide. Each cell on the way rounded a date down to the start of such a step, even if it had no earlier write.

**Fix.** A step is due with its first write. Later writes in it are still early, as [the manual](../../docs/reading-ahead.md#faults-and-restarts) says of large clusters.

**Test.** `a_large_schedule_does_not_date_the_first_write_after_a_pause_early` in `timeline.rs`.
