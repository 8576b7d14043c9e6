# zsync-2: a neighbour's `STRICT` read misses the writes of a ship whose homes have stalled

**This is open, and no fix was attempted.** **Found by** a tester of sync, in 10 of 16 runs. 0.5.0 has it too.

**How it showed.** Four ships formed a ring, with two depots, at 60 kB/s and a round trip of 200 ms. One ship wrote five times a second. It restarted, and 3 s later its lines to both depots stalled for 9 s.
`STRICT` reads at the neighbour that it dials waited from 2 s into the stall. At 7.1 s they briefly gave a value from before it. With no restart, or no stall, they did not.

Behind a backlog of 600 kB, such reads also missed writes of 5.1 to 5.9 s before, where the bound is 5 s.

**Cause.** It is not traced. The old values came just after the ship's second link to a home had ended. The neighbour may cease to expect the ship's word then, before the range is on their link (`goals/expected.rs`).

**Test.** It has none.
