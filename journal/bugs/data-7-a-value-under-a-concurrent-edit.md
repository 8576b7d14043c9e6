# A document's value vanished under a concurrent edit

**How it showed.** `JSON.SET k $.status` ‖ `JSON.SET k $ {…}` gave the new document with the edit on top, as the merge table says. But the
new document's own `status` was in no conflict. An empty object from `JSON.MERGE` vanished likewise under a concurrent scalar.

**Cause.** Conflicts compared only the versions of one part, and an edit did not say which text it was made on.

**Fix.** An assignment to a member stores the names of the texts whose value it replaced, as a removal does. What another text has at that
place is listed. An assignment also leaves the markers of earlier removals, so a new member need not name any text.

Comparing times needs no new format, but misses every edit that is later than the text and still had not seen it. That test remains for
edits of earlier releases, which name no texts.

**Tests.** `json::tests::saved` plays random histories in which every value is a number of its own. Also
`merging::what_a_new_text_has_under_a_concurrent_edit_is_a_conflict`.

**Cost.** 12 B for an edit of a member that its text has, and 3 B for a new member. Earlier releases cannot read such an edit.

**Found** in the list of known bugs. Two rows of `merge_table` had expected no conflict here, and now expect the covered value.
