# Undelete dropped what a ship wrote that returned after the deletion

**Found by** a model tester, on real cells.

**How it showed.** A ship returned between `DEL` and undelete. Its longer life was lost, so the key expired early. So were its edits of a document to which it gave a deadline, and its groups' reads and pending entries. An older `LSET` could also win.

**Cause.** `KEY.REVIVE` first deleted what was left of a stream, or of a key with an expiry. Of the rest, whatever was stored beat the backup.

**Fix.** It deletes only what has expired. A life that has replaced the saved one stays, a group's progress is settled as one more side, and of two assignments the later counts.

**Tests.** `revival::a_longer_life_that_came_between_the_deletion_and_the_return_counts` in `types`. Each type's test there also runs with the ship back early.
