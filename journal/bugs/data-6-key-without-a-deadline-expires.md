# A key whose `TTL` was -1 expired

**Found** in the list of known bugs.

**How it showed.** Writes that outlived a deletion ended at their old deadline, which `TTL` did not show.

**Cause.** `TTL` showed the time of a claim only if the whole key ended then, and passed over one that equalled a void deadline.

**Fix.** `TTL` gives the last time at which anything that shows ends, whichever record gives it. See [the rule for
deadlines](../the-rule-for-deadlines.md), which also has the cost.

**Tests.** `longer_lives::a_key_shows_a_deadline_while_anything_of_it_is_to_end`, and `random_lives`.
