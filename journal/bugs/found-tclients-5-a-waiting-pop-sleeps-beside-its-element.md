# A waiting pop slept beside its element

**Found** by a model tester.

**How it showed.** 5 to 11 of 300 waiters got nothing when pusher, waiter and leader were three homes. A read after an event could lack its change.

**Cause.** A cell owed its clients what other replicas had announced, but not what its own had. The look then ran at a home that lacked the write, and the bell was spent.

**Fix.** A cell's own announcements are owed like any others.

**Test.** `a_waiting_pop_gets_an_element_that_reaches_its_cell_before_the_leader` in `sessions/one_winner.rs`.
