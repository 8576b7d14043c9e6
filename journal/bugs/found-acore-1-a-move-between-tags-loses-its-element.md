# acore-1: a confirmed move between tags lost its element with the leader

**Found** by a model tester.

**How it showed.** After `LMOVE queue processing` of a large element and the leader's death, it was in neither list.

**Cause.** A decision waited for the copies of only those keys whose leases it had. A move's target and a transaction's plain writes need no lease.

**Fix.** It waits for every key. One with other homes gets a seat that gives no right to decide. Taking its lease too would have moved that back and forth in every reliable queue.

**Test.** `one_winner::late_copies::a_move_waits_for_the_copy_of_a_target_…` in `sessions`.
