# wcore-1: a small key that was deleted and refilled showed its expired members

**Found by** the tester of the core. It needed no fault.

**How it showed.** A set of 3 expired while a ship was dark. A depot deleted it and added 20,000 members. All through that merge the ship showed the old three, with `TTL` -1.

**Cause.** The [shroud](ucore-1-expired-members-return-in-mid-merge.md) went by the key's size at its deletion. Its size when it is sent decides whether it is cut.

**Fix.** Every key but a string or a document gets a shroud. The new tests showed two more ways to lose one, for large keys too:

- `SET` first lifts the deadline, so its deletion found no write with an end. A deletion now shrouds all writes that any life or claim names.
- A write removes a deadline that covers nothing any more, as when two cells have emptied a key between them. That now leaves a shroud if the key is empty.

Small keys are often deleted again and again, so that their shroud is never old enough to go. A deletion therefore joins its stretches, and the keeper lifts an old shroud before it writes the next.

**The first version had two faults.** Every shroud waited for a dark cell, so each session that was deleted during a blackout left a tombstone. A shroud now ends with the first
dots of the lives that went, which 0.5.0 ignores, and waits only for a cell that may have one. And a shroud that was due let the keeper delete what a fresh `EXPIRE` in the past had hidden, before a concurrent `PERSIST` had come.

**Tests.** The mesh's `made_apart::a_dark_cell_keeps_only_the_shrouds_of_keys_whose_deadlines_it_has`, and the types' `arriving::a_shroud_that_is_due_settles_no_later_deadline_in_the_past`, for those.
In the types' `arriving`: `the_members_of_a_small_key_stay_expired_while_it_merges_as_a_large_one` and `so_do_those_of_a_key_that_two_cells_had_emptied_between_them`.
`a_shroud_does_not_grow_with_the_deletions_of_its_key` and `nor_with_the_runs_of_its_writers_if_the_key_never_rests` show the bounds. Five tests that look for an empty key now let the keeper visit once more.

**Still open.** If the key has other members then, there is no shroud, and a removed member that had expired can show in mid-merge. A shroud was built and undone:
see [xvalues-1](xvalues-1-a-shroud-hides-live-members.md). `known_bug_a_deadline_that_came_to_cover_nothing_leaves_no_shroud_beside_other_members` shows it.

**Cost.** A removed or expired collection that had a deadline leaves its name and about 20 B for each writer, for one or two more visits of the keeper, and while a replica is dark that may have had the deadline.
So the keeper writes twice for each expired collection.
