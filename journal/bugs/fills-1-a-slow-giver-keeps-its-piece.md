# fills-1: a home behind a slow link keeps the piece that it began

**Fixed. Found by** `leaving::a_depot_that_is_stopped_in_mid_drain_is_listed_and_not_retired`, whose new homes were not current after 60 s.

**Cause, from reading.** A piece of a [fill](../streaming-fills.md) went to another home only if its giver fell silent. One that trickled kept it, and the move waited.

**Fix.** A home that the slot is leaving gives only if no staying home is linked. And a giver with nothing left to do takes over a piece that has run for 2 s, if by its own last piece it should end four times sooner.
One that has had no piece counts as fast. The loser remembers its pace, so two slow homes pass a piece only once. Racing both to the end would waste nothing of the first, but needs two sinks for one range.

**Test.** `a_fill_does_not_wait_for_a_home_that_trickles` in `crates/core/fill`.
