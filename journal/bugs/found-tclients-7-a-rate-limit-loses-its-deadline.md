# found/tclients-7: `INCR` and `EXPIRE` lock users out for good

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Clients of three linked depots sent `INCR`, and `EXPIRE` if that gave 1. With no fault, 2 and 5 of 300 counters ended with no deadline.

**Cause.** A second depot had the first `INCR` but not yet the `EXPIRE` when it counted. By the rules of merging, a write that has not seen a deadline outlives it.

**Open.** No fix was tried. That rule keeps a dark cell's counts, and all replicas must apply the same one, so a change needs a new stored form. Until then, send `EXPIRE … NX` after every `INCR`.

**Test.** `a_counter_keeps_the_deadline_that_its_first_writer_gave_it` in `sessions` is expected to fail.
