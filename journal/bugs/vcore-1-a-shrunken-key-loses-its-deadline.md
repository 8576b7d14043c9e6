# vcore-1: a key that had shrunk lost its deadline in mid-merge

**Found by** the tester of the core.

**How it showed.** A set of 150,000 had a deadline. The depot emptied it by `SPOP` while a ship was dark, and it expired at the ship. On its return the ship showed 149,164
members with `TTL` -1, until their removals had come.

**Cause.** The [shroud](ucore-1-expired-members-return-in-mid-merge.md) was written only for a key that was large when its deadline went. The ship still had the large key, and merged the removals in pieces.

**The first fix** gave a shroud to a key that had ever been large at the deleting cell. A cell that had it only since it shrank cannot know that.

**Fix.** Every collection gets one: see [wcore-1](wcore-1-a-refilled-key-shows-expired-members.md), which also has the cost.

**Tests.** The mesh's `expiry::a_large_key_that_has_shrunk_stays_expired_while_its_removal_arrives`, and `arriving::a_cell_that_had_a_key_only_after_it_had_shrunk_leaves_a_shroud`.
