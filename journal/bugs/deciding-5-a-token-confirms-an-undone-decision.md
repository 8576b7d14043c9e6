# deciding-5: a token's repeat confirms a decision that another leader has made too

**Open. Found** while building the leases, and by a model tester with one kill, in 3 of 3 runs. 0.6.0 has it too.

**Shows as** two clients with the same element. The leader runs `MESH ONCE t LPOP`, and dies before a second home has it. The next leader pops that element again.
Once the first is back, the token's repeat gets the saved reply.

**Cause.** A receipt does not say whether its decision was ever confirmed.

**Not tried.** The token would have to record that, with another write.

**Test.** `one_winner::a_tokens_repeat_does_not_confirm_what_a_paused_leader_could_not` in `sessions` is expected to fail.
