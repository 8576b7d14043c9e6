# wcore-1: a small key that was deleted and refilled showed its expired members

**Found by** the tester of the core. It needed no fault.

**How it showed.** A set of 3 expired while a ship was dark. A depot deleted it and added 20,000 members. All through that merge the ship showed the old three, with `TTL` -1.

**Cause.** The [shroud](ucore-1-expired-members-return-in-mid-merge.md) went by the key's size at its deletion. Its size when it is sent decides whether it is cut.

**Fix.** Every key but a string or a document gets a shroud. The new tests showed two more ways to lose one, for large keys too:

- `SET` first lifts the deadline, so its deletion found no write with an end. A deletion now shrouds all writes that any life or claim names.
- A write removes a deadline that covers nothing any more, as when two cells have emptied a key between them. That now leaves a shroud.

Small keys are often deleted again and again, so that their shroud is never old enough to go. A deletion therefore joins its stretches, and the keeper lifts an old shroud before it writes the next.

**Tests.** In the types' `arriving`: `the_members_of_a_small_key_stay_expired_while_it_merges_as_a_large_one` and `so_do_those_of_a_key_that_two_cells_had_emptied_between_them`.
`a_shroud_does_not_grow_with_the_deletions_of_its_key` and `nor_with_the_runs_of_its_writers_if_the_key_never_rests` show the bounds. Five tests that look for an empty key now let the keeper visit once more.

**Cost.** A removed or expired collection that had a deadline leaves its name and about 12 B for each writer, for one or two more visits of the keeper, and while a replica is dark.
So the keeper writes twice for each expired collection. A key of few counters that has left a shroud waits for a dark cell before it is deleted again.
