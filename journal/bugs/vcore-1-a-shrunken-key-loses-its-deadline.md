# vcore-1: a key that had shrunk lost its deadline in mid-merge

**Found by** the tester of the core.

**How it showed.** A set of 150,000 had a deadline. The depot emptied it by `SPOP` while a ship was dark, and it expired at the ship. On its return the ship showed 149,164
members with `TTL` -1, until their removals had come.

**Cause.** The [shroud](ucore-1-expired-members-return-in-mid-merge.md) was written only for a key that was large when its deadline went. The ship still had the large key, and merged the removals in pieces.

**Fix.** A key that has been large stays in separate rows for as long as it has any unit, so the store knows. Such a key gets a shroud, also when it is emptied beside expired data.

**Still open.** A cell that never had the key while it was large cannot know. If that cell deletes it, another's expired members show for as long as their removals take to arrive.
A shroud for every collection with a deadline mended that, but [was undone](wcore-1-a-refilled-key-shows-expired-members.md).

**Test.** The mesh's `expiry::a_large_key_that_has_shrunk_stays_expired_while_its_removal_arrives`, and `arriving::known_bug_a_cell_that_had_a_key_only_after_it_had_shrunk_leaves_no_shroud` for the rest.

**Cost.** Such a key leaves a shroud's 12 B for each writer, as a large one does.
