# A deleted document's conflicts outlasted `DEL` and `FLUSHALL`

**Found** in the list of promises, as X52.

**How it showed.** After `DEL` ‖ `JSON.ARRAPPEND` the key showed nothing, and listed the element until it was written again.

**Cause.** Both commands passed over a key that does not exist.

**Fix.** They remove what is stored of a document that has conflicts. `DEL` still replies 0.

**Tests.** `merges::deleting_a_deleted_document_clears_its_conflicts` and `documents::flushall_clears_the_conflicts_of_a_deleted_document`.

**Cost.** None.
