# wcore-1: a decision was confirmed by its first key alone

**Found** by a model tester.

**How it showed.** After `LMOVE` of a large element and the leader's crash, the next leader gave it again.

**Cause.** A decision waited for its copy at one position in each range. But small keys pass a large one in sync.

**Fix.** It waits for each of its keys.

**Test.** `one_winner::late_copies::a_decision_waits_for_the_copy_of_each_of_its_keys` in `sessions`.
