# vtools-2 and vtools-3: an import parts a row from its deadline

**Found by** testing the tools.

**How it showed.** A document's row was refused, since a hash had its key, and the hash got the row's deadline and was lost. A connection that broke left a string with no deadline.

**Cause.** A row and its deadline were two commands, and either could run without the other.

**Fix.** A string is one `SET … PXAT`, and a document and its deadline are one `MULTI`. Before each batch the import asks for the types of its keys, and stops at a row of another type.

**Two slips of that fix (vvalues-1 and vvalues-3).** `TYPE` was a default read, so an import behind a backlog took 77 s for 0.2 s. It is now a `LOCAL` one. And a user with no right to `MULTI` could import no document with a deadline.
Such a user's commands now run one by one, as before. `batch::tests::a_document_with_a_deadline_needs_no_backlog_and_no_right_to_transactions` has both.

**Tests.** `transfer::an_import_leaves_the_deadline_of_a_key_whose_row_is_of_another_type` and `transfer::an_import_that_is_cut_off_leaves_no_string_or_document_without_its_deadline` fail without the fix.

**Cost.** One `TYPE` for each collection or document of a batch. The balancer keeps the tag of a document with a deadline whole.
