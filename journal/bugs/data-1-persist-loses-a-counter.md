# `PERSIST` lost the counter that it saw

**Found** in the list of known bugs.

**How it showed.** `PERSIST` ‖ `EXPIRE`, with one increment under the deadline and one after it at a third cell, gave 1 for 111.

**Cause.** The late increment removed the deadline, which was the only link between the claim and the `PERSIST`.

**Fix.** The deadline stays, a `PERSIST` records what it held, and it keeps every record of the same key. See [the rule for
deadlines](../the-rule-for-deadlines.md), which also has the cost.

**Tests.** `longer_lives::an_endless_life_keeps_a_counter_whose_deadline_a_third_cell_saw_end`, and `random_lives`.
