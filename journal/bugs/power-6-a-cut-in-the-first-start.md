# power-6: a power cut in one depot's first start stops a new cluster

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The depot had a `CURRENT` and no manifest, marked its empty store as damaged, and founded every range. All answered `NOTREADY`.

**Cause.** A store that was never finished counted as a damaged one.

**Fix.** A store with no manifest and no rows is made anew. If it once had rows, `progress` and the log still show the gap.

**Test.** `mending::a_first_start_that_was_cut_off_is_no_damage`.

**Cost.** None.
