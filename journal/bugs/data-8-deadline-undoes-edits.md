# A deadline undid the edits of a document

**Found** in the list of known bugs.

**How it showed.** A text that outlived a deadline lost the edits made under it, so replaced and removed values showed again.

**Cause.** An edit leaves the text under it stored, and each part expired by itself.

**Fix.** A part that lies on a live text does not expire. Random histories found the reverse too: an edit of an expired document was removed before a
longer life brought the text back. Such a write now leaves a marker that hides the member in the ended texts. See [the rule for
deadlines](../the-rule-for-deadlines.md), which also has the cost.

**Tests.** `longer_lives::a_deadline_takes_no_edit_from_a_text_that_outlives_it` and
`json::tests::saved::a_deadline_brings_back_no_value_that_was_replaced_or_removed`.

**Also found** by those histories, with no deadline at fault: `JSON.MERGE` of a new object removed the edits of a concurrent text that had lost. If the
winner was then deleted, a removed value showed again. The new object now hides that place in those texts. The test is
`json::tests::merging::a_merged_object_hides_what_a_losing_text_has_there`.
