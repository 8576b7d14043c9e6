# space-1: one small file too many

**Open.** `space::a_trickle_of_values_leaves_few_files_and_the_large_ones_in_peace` in the disk's tests failed once, with 21 files in round 86 where it allows 20. It passed in two earlier runs of all tests with the same store, and in eight runs by itself. No value was wrong.

By reading, a join waits for eight files more than the fewest that the store has had since they were last listed. That count includes files which are emptied and not yet deleted, so it follows the timing of compactions. That is a guess, and the test is unchanged.
