# wtools-4: an import by a user who may not run `TYPE` ends a key of another type

**Found by** testing the tools.

**How it showed.** A document's row was refused, since a hash had its key. The hash got the row's deadline, and was lost.

**Cause.** The fix of [vtools-2](vtools-2-an-import-parts-a-row-from-its-deadline.md) took an error from `TYPE` for "no such key".

**Fix.** If `TYPE` gets an error, a row with a deadline stops the import. A row without one is first sent alone, so that a refusal comes before its `PERSIST`.

**Test.** `batch::tests::a_user_who_may_not_ask_for_types_changes_no_deadline_of_another_type` fails without the fix.

**Cost.** Such a user needs `+type` for documents with deadlines, and writes each key's first row of a batch twice.
