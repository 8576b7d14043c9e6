# tests-3: the simulator failed 7 of 26,000 fresh seeds

**Found by** the list of known bugs of 0.3.0.

**How it showed.** In three seeds rounds never ended, in one a repeat showed twice, in two a last read got `BEHIND`, and in one a session was ended.

**Cause.** The first three fit mesh-13, and the fourth tokens-T3. The two refusals were on links too thin to merge in time. The last came from a jump of three days while requests were in flight.

**Fix.** Those of mesh-13 and tokens-T3. All seven seeds now pass, but other fixes have changed their timing, so that alone proves little. The last three were not traced further.

**Test.** Seed 77003439 is a known case of the simulator.

**Cost.** None.

**Still open.** 20,000 fresh seeds from 131,000,000 ran on 875f03a, and 6 failed: one with a stale `STRICT` read, two with rounds or moves that never ended, and three that did not converge in time
(131007940, 131009297, 131012134). None is traced. On 0.4.0 two of the six still fail, and the others may only have another timing.
`a_strict_read_is_fresh_in_seed_131019915` and `rounds_and_moves_end_in_seed_131007018` are expected to fail.
