# tokens-S3: `DEL` strands a ship's stock

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship that had once been reclaimed added 40 in the dark while a depot deleted the empty key. Nobody could take or reclaim them.

**Cause.** `DEL` removed the count of reclaims, so the purse with the higher count was nobody's.

**Fix.** The count is also read off the purses that exist. New reclaims name a term and need no count.

**Tests.** `stock::a_deletion_strands_nothing_that_a_reclaimed_cell_adds_meanwhile` in `types`. It fails without the fix.

**Cost.** None.
