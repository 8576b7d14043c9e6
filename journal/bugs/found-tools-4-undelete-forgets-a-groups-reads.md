# Undelete forgot what a dark ship's group had read

**Found by** a model tester, on real cells.

**How it showed.** Entries that the ship had acknowledged were given again as new.

**Cause.** The group got a new birth and the entries new tickets, so the ship's progress counted for nothing.

**Fix.** Both come back as they were stored. See [undelete](../undelete.md).

**Test.** `revival::streams` in `types`.
