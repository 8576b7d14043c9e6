# deciding-5: a token's repeat confirms a decision that another leader has made too

**Found** while building the leases, and by a model tester with one kill, in 3 of 3 runs. 0.6.0 has it too.

**Shows as** two clients with the same element. The leader runs `MESH ONCE t LPOP`, and dies before a second home has it. The next leader pops that element again.
Once the first is back, the token's repeat gets the saved reply.

**Cause.** A receipt does not say whether its decision was ever confirmed.

**Fix.** The decision's record has a note of *doubt*, which its confirmation deletes. A repeat gets `UNCERTAIN` while that is there. If it outlasts the lease, the homes are asked whether one has decided on those keys without the write: see `leaders/deciding/doubts.rs`.

**Not chosen.** Leaving every unconfirmed token `UNCERTAIN` for good is far simpler. But an element that a second home had already seen popped would then go to nobody.

**Cost.** One more sync for a decision under a token. While a home is missing, leaders save a note for each key that they decide on, and after 4,096 keys under one lease for each hash slot.

**Tests.** `one_winner::a_tokens_repeat_does_not_confirm_what_a_paused_leader_could_not` and `one_winner::doubts::` in `sessions`.
