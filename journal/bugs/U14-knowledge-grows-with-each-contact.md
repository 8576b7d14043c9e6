# U14: knowledge grows with each contact of a ship that never catches up

**Open. Found by** the [straggler's run](../beyond-the-storm.md).

**Shows as** about one stretch, of 22 stored bytes, for each contact. In the simulator that was still so after 120 contacts. They all close once the ship catches up.

**Cause.** Each contact sweeps what is furthest behind, up to the ship's present writes. So it leaves a stretch that differs from both neighbours.

| option | why not |
| --- | --- |
| Beyond some count, sweep the newest stretches again first, which joins them. | The joined stretch is the newest again, and grows until it takes whole contacts. The oldest writes would then never cross. |
| Go on with the last contact's snapshot. | The ship would keep it for days, and send values that it has long replaced. |

Both were weighed on paper only.

**Test.** The links' `stragglers::a_ship_that_falls_ever_further_behind…` holds it to that rate, and sees the stretches close.

**Expected to fail.** `stragglers::a_ship_that_never_catches_up_leaves_a_bounded_count_of_stretches`.
