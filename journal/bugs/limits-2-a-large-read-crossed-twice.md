# limits-2: a large read crossed twice

**Traced, and open.** On a busy machine, `metered::a_read_of_a_large_value_that_a_ship_does_not_hold_ends_and_carries_it_once` carried 4 MB for a value of 2 MB. The value was right.

**Cause.** Two homes each sent it once. A read goes to another home if the first is silent for 0.75 s and four round trips. The test raised the round trip from 1 ms to 600 ms on links
that were up, which left the home 150 ms. With 16 copies of the test on two processors, 10 failed.

**The test** now starts the ship behind its slow link, as a real one does, and has the same bound on bytes. Under the same load, 16 of 16 passed.

**What is left.** A home that does fall silent or slow while a large reply crosses, or a line that has just become far slower, can still cost a second copy. Waiting longer would delay every
failover at a ship, and each home knows only of the chunks that it has sent itself. `slow_links::a_large_read_crosses_once_though_its_home_is_a_second_late` in `sessions` is expected to fail.
