# peers-2: a pop took 25 to 100 ms at a home that does not lead

**Found** by a model tester.

**How it showed.** One consumer got about 20 pops a second there, and 1,600 at the leader.

**Cause.** The result came with sync's next window. The leader hurried its link before the write was synced, and a home in between did not hurry at all.

**Fix.** The leader hurries once the write is synced, and the asking home asks the others to do so.

**Test.** `a_pop_at_a_home_that_does_not_lead_waits_for_no_window` in `sessions/one_winner.rs`.
