# mesh-13: rounds never end on a counter whose token ran twice

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A simulated cluster made 85 rounds in ten idle minutes.

**Cause.** Settling wrote voids for an increment whose run was already folded, and each round removed them.

**Fix.** No void is written for an increment that has come and whose run is gone.

That was only half of it, as the script showed. A repeat whose write was lost waits for ever, and was settled again each minute, and by each frame of the range
that ended just before its key. It is now settled again only around a frame that has that write at that key.

**Tests.** `repeats::receipts_that_are_settled_after_a_fold_of_both_runs_write_nothing` in `types`. It fails without the fix. The script that showed
it is among the simulator's known cases.

**Cost.** None.
