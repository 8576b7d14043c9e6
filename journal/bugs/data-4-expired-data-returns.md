# Expired data came back for good

**Found** in the list of known bugs.

**How it showed.** A longer life revived data that had expired at a dark cell, and the data outlived it.

**Cause.** Overruling a lapse forgot its writes, and the longer life had never seen them.

**Fix.** A record that is kept stays, and its writes end with the life that keeps them. See [the rule for deadlines](../the-rule-for-deadlines.md),
which also has the cost.

**Tests.** `longer_lives::what_a_longer_life_brought_back_ends_with_it`, and `random_lives`.
