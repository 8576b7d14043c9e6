# tools-5 and tools-10: an import that is cut off and run again leaves a key with no deadline

**Found by** testing the operator's tools.

**How it showed.** In 4 of 8 cuts a hash had `TTL` -1 afterwards.

**Cause.** The fix of data-10. The second run found the key, and `PEXPIREAT … GT` does nothing to a key with no deadline.

**A failed attempt.** A collection with no deadline and no members but the file's was given the file's deadline. The same trials showed that this is the usual state of a key
after `PERSIST`, which was then deleted (tools-10).

**Fix.** A new collection's first member and its deadline go in one `MULTI`.

**Tests.** In `transfer`: `an_import_that_is_cut_off_at_any_line_leaves_no_collection_without_its_deadline`, and the key `kept` in `an_old_export_shortens_the_life_of_no_live_key`.

**Cost.** The importing user needs `@transaction` for such rows, and the balancer no longer splits their tags.
