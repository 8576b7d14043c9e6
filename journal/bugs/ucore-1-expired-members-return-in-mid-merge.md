# Expired members came back while their removal merged

**Found** by the tester of the core. It needed no fault.

**How it showed.** A hash of 20,000 fields had expired. When the keeper deleted it, a session at another depot read a field again for 0.1 s, with `TTL` -1. A ship whose
link dropped at that point showed 19,600 of them until its return, and a `COPY` there kept them for good.

**Cause.** A large key merges in pieces, and its deadlines come first. The first piece removed the life that hid the members, and they stayed until their own piece came.

**Fix.** Whoever deletes a large key's deadlines with their writes leaves a *shroud* in their place, which names those writes. It hides them at a cell that has the shroud's dot
for only a part of the key. The keeper removes it after a roll call that every replica has answered. A link no longer cuts a key of under 32 KiB, so a small key needs none.

A closed claim would also hide them, but a refilled key would then count as expired, and be slower, for as long as a cell is dark.

**Tests.** `arriving::expired_members_stay_hidden_while_their_removal_arrives` and `the_keeper_lifts_another_cells_shroud_only_at_its_second_visit`.

**The first fix fell short**, as the tester of values showed. A deletion in steps wrote its shroud in the first, and a cell that had all of that step hid nothing when the last removed the life.
Each write now has its own: the mesh's `expiry::the_write_that_ends_a_deletion_in_steps_has_a_shroud_of_its_own`.

**Cost.** A collection of over 32 members or 8 KiB that had a deadline leaves about 12 B for each writer, for one or two more visits of the keeper, and while a replica is dark.
