# `verify` passed a replica that was still empty

**Found by** a model tester, on real cells.

**How it showed.** It reported 0 differences for a ship that had only begun to refill.

**Cause.** The ship forwarded the reads, so its home was compared with itself.

**Fix.** `MESH KEYINFO` says whether the cell serves the key, and one that does not counts as different. Lists and streams are read in pages, since a large one passed the limit of a reply.

**Test.** `verify_passes_no_replica_that_is_still_filling` in `cells`.
