# fills-1: a home behind a slow link keeps the piece that it began

**Open in part. Found by** `leaving::a_depot_that_is_stopped_in_mid_drain_is_listed_and_not_retired`, whose new homes were not current after 60 s.

**Cause, from reading.** A piece of a [fill](../streaming-fills.md) goes to another home only if its giver falls silent. One that trickles keeps it, and the move waits.

**Fixed** for a home that the slot is leaving: that gives only if no staying home is linked. A slow home that stays can still hold up a move, and no test shows that yet.

**Next.** Let an idle giver take over a piece that has run for many times as long as its own did.
