# Undelete drops what a ship wrote that returned after the deletion

**Open.** A model tester found it on real cells. No fix has been tried.

**How it shows.** A ship returns between `DEL` and undelete. Its longer life is lost, so the key expires early. So are its edits of a document to which it gave a deadline, and its groups' reads and pending entries. An older `LSET` can also win.

**Cause,** by reading: `KEY.REVIVE` first deletes what is left of a stream, or of a key with an expiry.

**Test.** `revival::a_longer_life_that_came_between_the_deletion_and_the_return_counts` in `types`, expected to fail.
