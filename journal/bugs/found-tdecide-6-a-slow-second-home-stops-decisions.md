# tdecide-6: one slow home of two stops decisions

**Found** by a model tester.

**How it showed.** While one of two homes took 4 s for each sync, the healthy leader refused decisions and plain `XADD`s.

**Cause,** from reading. A slow home is neither away nor unable to write, so each decision waits for its copy. An `XADD` needs no copy, but waits for the lease while all homes are heard.

**Open.** No fix was tried. Going on without the copy after some time would let a leader's crash undo a confirmed decision.

**Test.** `a_second_homes_slow_disk_fails_decisions_no_longer_than_its_death` in `sessions/one_winner.rs`, which is expected to fail. The refused `XADD` has none: four tries did not show it in the simulator, whose stuck disk still syncs every 2 s.
