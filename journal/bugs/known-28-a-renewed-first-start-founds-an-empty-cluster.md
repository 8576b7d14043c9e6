# A `first-start` that is copied in again founds an empty cluster

**Open.** No fix was tried. **Found by** a model, in the project's own docs and journal.

**Shows as:** once every volume is lost, the voters form a new cluster instead of waiting for an operator.

**Cause.** Only [that file](start-3-read-only-settings.md) tells a first start from such a loss.

**Two histories look alike:** a first start, and a start on empty volumes with the file copied in. The folders are the same. Only an operator's command for each new cluster would tell them apart.

**Expected to fail:** `a_voter_that_has_lost_its_volume_founds_no_cluster_though_first_start_is_copied_in_again` in `voters`. It sets the option that the file stands for.
