# Undelete loses increments beside a dark assignment

**Open.** A model tester found it on real cells.

**How it shows.** A dark ship sets a number to 100 while a depot adds 5. After `DEL` and undelete it ends as 100, and not 105. Fields and scores do the same.

**Cause.** `Saved::value` folds the increments into the assignment, which the ship's then beats.

**A fix** must bring increments back as such, and let an assignment that had seen the old ones cut their heirs. None has been tried.

**Test.** `revival::an_increment_that_a_dark_assignment_had_not_seen_still_counts` in `types`, expected to fail.
