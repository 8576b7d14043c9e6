# merges-17: a merge adopted a stowed payload that the store did not have yet

**Fixed before any release. Found** by the storm of 280 cells.

**How it showed.** Four depots stopped with `a large payload is missing`, 15 to 25 s into the merge. One listed 34 values as lost after its restart.

**Cause.** A [lot](../stowing-payloads.md) is registered before its file is written, so that a drop meanwhile can void it. Merges adopted from every registered lot.
When a second link brought the same versions in those milliseconds, its merge named payloads that were not in the store. A read then stopped the cell, and the file was never ingested.
The simulator and the model stow in one step, so neither could merge in between.

**Fix.** Merges adopt only from lots that are ingested.

**Test.** `stowing::another_link_adopts_no_payload_before_the_store_has_it` in `replica`.
