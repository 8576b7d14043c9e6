# quota-1: an honest ship's backlog stopped merging for good

**Fixed. Found by** two model testers, before 0.7.0.

**Showed as** `at_limit: "knowledge"` with no limit set, after ten restarts in the dark and 12,000 keys rewritten ahead of the backlog.

**Cause.** The quota of [guards-8](guards-8-floods-on-two-lanes.md) charged the ship for each of its runs in each stretch, also where the depot had cut those by merging fetched keys.
It then put off the very frames that would have joined them again.

**Fix.** An entry counts once, however many stretches have it. A fetched key adds at most one new entry, and 218,000 of those fit in the default.

**Cost.** A part of guards-8 is open again, as in 0.6.0. These ways to keep it closed were worked through and dropped:

| way | why not |
| --- | --- |
| Pass frames that do not raise the weight | Frames in flight are not in the knowledge yet, so each frame of a sweep seems to cut two borders. |
| Give a credit for the cell's own cuts | The other homes get the same cuts by sync, and a restart would need a note. |
| Leave out stretches of one key | A thief can make those too, and an honest large value has the same form. |

**Test.** `trust::keys_that_a_home_has_merged_ahead_of_a_backlog_do_not_use_up_the_ships_quota`.
