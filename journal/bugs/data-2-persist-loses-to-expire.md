# `PERSIST` lost to a concurrent `EXPIRE`

**Found** in the list of known bugs.

**How it showed.** A member that showed where `PERSIST` ran was gone after the merge, if other data of the key had just expired.

**Cause.** A `PERSIST` did not record what it saw, so the other life was taken for one that had ended before it.

**Fix.** Every life records what it saw, and keeps that. See [the rule for deadlines](../the-rule-for-deadlines.md), which also has the cost.

**Tests.** `longer_lives::an_endless_life_counts_though_other_data_had_just_ended`, and `random_lives`.
