# Undelete beat a dark ship's edits inside arrays

**Found by** a model tester, on real cells.

**How it showed.** A dark ship edited `$.items[0]`. After a deletion, an undelete and the merge, the edits were only conflicts.

**Cause.** The document was written anew from its text, so its arrays got new names.

**Fix.** It comes back as its stored parts, with their names. See [undelete](../undelete.md).

**Test.** `revival::documents` in `types` compares each dark write with a history that has no deletion.
