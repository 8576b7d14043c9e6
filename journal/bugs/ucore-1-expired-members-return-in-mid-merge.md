# Expired members came back while their removal merged

**Found** by testing the core. It needed no fault.

**How it showed.** A hash of 20,000 fields had expired. When the keeper deleted it, a session at another depot read a field again for 0.1 s, with `TTL` -1. A ship whose
link dropped at that point showed 19,600 of them until its return, and a `COPY` there kept them for good.

**Cause.** A large key merges in pieces, and its deadlines come first. The first piece removed the life that hid the members, and they stayed until their own piece came.

**The fix up to 0.5.1.** Whoever deletes a large key's deadlines with their writes leaves a *shroud* in their place, which names those writes. It hides them at a cell that has the shroud's dot
for only a part of the key. The keeper removes it after a roll call that every replica has answered. A link no longer cuts a key of under 32 KiB, so a small key needs none.

A closed claim would also hide them, but a refilled key would then count as expired, and be slower, for as long as a cell is dark.

**Fix.** [A key shows only whole](../whole-keys.md), and no shroud is written. Stored ones still hide their writes, and the keeper removes them.

**Tests.** `whole_keys::expired_members_never_return_while_their_removal_arrives` in `sync`, and `arriving::a_stored_shroud_hides_expired_members_until_their_removal_has_come_and_then_goes` in the types.
