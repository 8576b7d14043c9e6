# bclients-1: a script that names many keys by `TIME` starved

**Found** by a model tester. The fix of aclients-3 had caused it.

**How it showed.** Beside a rate limiter on other keys, a script that made 1,000 undeclared keys failed at its limit of time.

**Cause.** All keys shared the stamps that say whether a script's time was overtaken, but such a script holds back only those of its own turn. Each false hit gave it a new time, and so new keys.

**Fix.** Each turn has its own stamps. That script then took at most 0.13 s.

**Test.** `moments::tests::only_keys_of_its_own_turn_can_pass_for_a_key`.
