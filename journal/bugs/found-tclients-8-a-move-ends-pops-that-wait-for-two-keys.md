# A move ended pops that waited for several keys

**Found** by a model tester.

**How it showed.** 17 of 150 got `BEHIND`, and some `CROSSSLOT`.

**Cause.** Whether the keys are asked together was settled once, and only by their first home. Reading that showed a worse case: with that home down, one key's heir popped from a key that another led.

**Fix.** Each look compares the keys' whole successions, and turns to single keys after `CROSSSLOT`. A pop over several keys needs the lease of each.

**Test.** `a_pop_that_waits_for_two_keys_outlasts_a_move_that_parts_them` in `sessions/one_winner.rs`. Also `a_pop_over_two_keys_asks_each_ones_heir_once_their_leader_is_down`.
