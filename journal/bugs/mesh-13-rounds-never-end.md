# mesh-13: rounds never end on a counter whose token ran twice

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A simulated cluster made 85 rounds in ten idle minutes.

**Cause.** Settling wrote voids for an increment whose run was already folded, and each round removed them.

**Fix.** No void is written for an increment that has come and whose run is gone.

**Tests.** `repeats::receipts_that_are_settled_after_a_fold_of_both_runs_write_nothing` in `types`. It fails without the fix. The script that showed
it is among the simulator's known cases.

**Cost.** None.
