# voters-1: a follower gives up on every answer of a slow leader

**Found by** `clients::the_map_changes_with_its_voters_a_satellite_hop_apart`, which failed once on a busy machine.

**How it showed.** With round trips of 0.8 s and slow syncs, a change that was sent to a follower got `UNCERTAIN` after 15 s, though the leader had made it a dozen times.
With each `fsync` delayed by up to 120 ms, that test failed in 13 of 16 runs.

**Cause.** A cell's time limits grow with the answers that it has timed. Requests to a leader were not timed, and a follower sends no others. So its limit stayed at 2 s.

**Fix.** A request to a leader that is answered too late counts as three exchanges. Timing all of them was rejected: a refusal takes as long as the other cell's own limits, so the two would raise each other's.

**Test.** `a_follower_learns_to_wait_for_a_leader_that_has_become_slow_to_reach` in `voters` fails without the fix. The first test passed 24 of 24 runs with the delay.

**Cost.** After a late answer, a silent leader is waited for longer, until quick answers have worn that off.
