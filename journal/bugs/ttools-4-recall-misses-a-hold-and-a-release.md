# ttools-4: restored voters do not repeat a `HOLD` or `RELEASE` around a retirement

**Found by** testing the operator's tools, in trying to break the fix of [mesh-14](mesh-14-a-lost-hold-of-a-retired-ship.md).

**How it showed.** A ship that was retired in the backup got a released tag back. One that was retired in the lost history lacked a tag that it had been given again.

**Cause.** Recall compared listings, and a retired cell has none.

**Fix.** For a retired cell it compares what an `ADMIT` would give back, unless the present history has decided since.

**Test.** `recall::a_lost_release_or_renewed_hold_is_made_again_around_a_retirement` in `crates/core/map` fails without the fix.

**Cost.** None.
