# loss-3: `MESH CHANGES` passes over the keys of a fill

**Fixed. Found by** a model, in [the audit](../pairing-keys-with-knowledge.md). It was shown in the simulator's world, and not on real cells.

**Cause.** A page lists what the last snapshot's journals have, and goes on through history. A fill's record has its knowledge and none of its keys. So between a fill and its next write-back, a new home moved a
consumer's cursor past all that the fill had brought, and listed nothing. The consumer never heard of those changes.

**Fix.** At such a record the page takes a new snapshot.

**Test.** In `sessions`, `a_change_that_a_new_home_got_in_its_fill_is_listed_there`.

**Cost.** One write-back, for a page in that moment.
