# tools-7: a depot that was away at `RESTOREVOTERS` never votes again

**Found by** testing the operator's tools.

**How it showed.** With two of three depots running, the map had no majority.

**Cause.** Voters were added only on a new disk, a drain, a retirement or an admission.

**Fix.** A core cell that is no voter enrols itself while they are fewer than five.

**Test.** `growing::a_depot_that_was_away_when_the_voters_were_restored_votes_again`.

**Cost.** A new change of the map.
