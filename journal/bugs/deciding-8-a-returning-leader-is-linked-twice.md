# deciding-8: a leader's return made a ship's decisions uncertain

**Found** by the trial `absent-leaders` of the check of promises.

**How it showed.** A ship's `SET NX` got `UNCERTAIN` half a second after a cleanly restarted depot was back.

**Cause.** The ship sought the absent leader through other depots. That way was quicker than the direct one, and was replaced by it 0.3 s later, with requests under way.

**Fix.** A dial waits up to 1 s more for the direct way, unless that has failed.

When a cut link healed, its carried stand-in also ended with the answers under way. Both ends now keep new writes back for 0.5 s and two round trips first.
Three heals among real depots gave `UNCERTAIN` twice before, and never after.

**Left.** A write that takes longer than that at its home.

**Tests.** `dial::tests::a_route_that_is_quicker_…` in `net`, and `deciding::no_answer_is_lost_when_a_carried_link_…` in `cells`.
`one_winner::open_bugs::a_write_that_waits_at_its_home_…` in `sessions` shows what is left, and is expected to fail. The simulator has no carried links, so it replaces a link by hand.
