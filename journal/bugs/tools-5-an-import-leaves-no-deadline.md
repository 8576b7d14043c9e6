# tools-5: an import that is cut off and run again leaves a key with no deadline

**Found by** the tester of the operator's tools.

**How it showed.** In 4 of 8 cuts a hash had `TTL` -1 afterwards.

**Cause.** The fix of data-10. The second run found the key, and `PEXPIREAT … GT` does nothing to a key with no deadline.

**Fix.** After each batch, a collection with no deadline and no members but the file's gets the file's deadline.

**Test.** `transfer::an_old_export_shortens_the_life_of_no_live_key`, with the key `gone`.

**Cost.** A live collection that has only members of the file takes the file's deadline, as a string does.
