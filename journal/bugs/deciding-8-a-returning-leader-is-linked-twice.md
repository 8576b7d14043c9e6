# deciding-8: a leader's return made a ship's decisions uncertain

**Found** by the trial `absent-leaders` of the check of promises.

**How it showed.** A ship's `SET NX` got `UNCERTAIN` half a second after a cleanly restarted depot was back.

**Cause.** The ship sought the absent leader through other depots. That way was quicker than the direct one, and was replaced by it 0.3 s later, with requests under way.

**Fix.** A dial waits up to 1 s more for the direct way, unless that has failed.

**Left.** When a cut link heals, its carried stand-in still ends with the answers under way.

**Test.** `dial::tests::a_route_that_is_quicker_…` in `net`.
