# Acknowledged entries come again after `undelete`

**The manual was too broad; no other fault was found.** A model tester saw 50 acknowledged entries of 250 streams come again, and did not compare them all with the manual. Its script gives those 50 again, and each is one that the manual now names.

**Cause.** An acknowledgement leaves no trace, so a dark cell's is known only [by a later read](aops-1-undelete-takes-a-deleted-delivery-for-an-acknowledgement.md). The manual had spared all that were not pending at its last read.
But a cell that acknowledges in the dark may have read last before the backup, or never. The manual now says which are spared. The rest belong to [a dark cell's removals](../undelete.md#what-cannot-be-known).

**Test.** `random_revivals::an_acknowledged_job_comes_again_only_as_the_manual_says` in `types` tries 3,000 histories of three cells. No entry comes again that was done in the backup, or that the dark cell had
acknowledged outside the span that was pending at its last read. The test fails if that span is left out.
