# disk-7: `RETIRE` takes the only copy if the other home was since restored or damaged

**Found by** testing the storage fixes.

**How it showed.** A write that `WAIT` had confirmed was gone after a dark home's retirement without `FORCE`.

**Cause.** A testimony named the other home by the version that announced its disk, which neither changes.

**Fix.** It also names how often that home has been listed as restored or damaged.

**Test.** `leaving::a_dark_home_is_not_retired_once_the_home_that_had_its_writes_is_restored`.

**Cost.** None.
