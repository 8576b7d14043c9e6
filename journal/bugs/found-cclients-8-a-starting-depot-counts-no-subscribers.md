# cclients-8: `PUBSUB NUMSUB` gave 0 at a depot that had just started

**Fixed. Found by** a model tester, in 2 runs of 2.

**Cause.** It asked the depots that were known to be up, and for its first round trips a depot knows of none.

**Fix.** A count waits up to 2 s after the start for word of the others, as `CLUSTER SLOTS` does. So does one that a ship has asked for.

**Test.** `delivery::numsub_waits_for_the_links_of_a_depot_that_has_just_started` in `sessions`.
