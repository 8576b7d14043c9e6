# An expired increment returned

**Found** in the list of known bugs.

**How it showed.** `GET` gave 100, `INCRBY 1000` replied 1100, and `GET` gave 1110.

**Cause.** A mark was due when any deadline had passed, and stopped being due when the next write removed that deadline.

**Fix.** A mark is due just when the increment that it notes has ended. See [the rule for deadlines](../the-rule-for-deadlines.md), which also has
the cost.

**Tests.** `longer_lives::what_a_longer_life_brought_back_ends_with_it`, and `random_lives`.
