# seeds-4: a simulated depot stays behind

**This is open, and no fix was attempted.** **Found by** `cellmesh-sim seeds 18000 --from 8000000` on 0.5.1, whose only failure was seed 8017203.

**How it showed.** The replicas of one range still knew different things 60 s after the faults had ended. One depot lacked up to five writes of one run, and its knowledge was cut at single positions.

**Cause.** It is not traced. The seed passes on earlier code, but any change shifts a seed, so that does not show that the bug is new. The fix of [wcore-2](wcore-2-a-sweep-cuts-small-keys.md) changed where frames end, and is the first place to look.

**Test.** It has none. The seed replays it.
