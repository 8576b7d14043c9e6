# mesh-11: lost decisions are not made again after 1,024 changes

**How it showed.** It came from the list of known bugs of 0.3.0. With 1,030 changes before a backup, a lost `RELEASE`, `ADMIT` and `BALANCE` all stayed lost.

**Cause.** The fork was taken to be at the oldest token that the lost map lacks, but that map had only forgotten it.

**Fix.** It is at the first token after the last shared one.

**Test.** `recall::lost_decisions_are_made_again_in_a_cluster_that_has_had_many` in `crates/core/map`, which fails without the fix.

**Cost.** None.
