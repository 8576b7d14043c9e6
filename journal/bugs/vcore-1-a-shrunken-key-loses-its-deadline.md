# vcore-1: a key that had shrunk lost its deadline in mid-merge

**Found by** testing the core.

**How it showed.** A set of 150,000 had a deadline. The depot emptied it by `SPOP` while a ship was dark, and it expired at the ship. On its return the ship showed 149,164
members with `TTL` -1, until their removals had come.

**Cause.** The [shroud](ucore-1-expired-members-return-in-mid-merge.md) was written only for a key that was large when its deadline went. The ship still had the large key, and merged the removals in pieces.

**A first fix** gave a shroud to every key that had been large at the deleting cell. A cell that never had it while it was large could not know.

**Fix.** [A key shows only whole](../whole-keys.md), so the deadline goes together with the members.

**Tests.** In `sync`, `whole_keys::a_key_that_is_deleted_where_it_was_never_large_never_shows_its_expired_members` and `expired_members_never_return_while_their_removal_arrives`.
