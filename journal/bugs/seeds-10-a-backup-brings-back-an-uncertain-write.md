# seeds-10: a backup of a replaced disk brings back an `UNCERTAIN` write

**Open.** Found by the second play of seed 52005954 on 084a8b4a. Seed 52012057 looks alike, and was not traced.

**How it showed.**

1. core-1 forwards `SADD k 21` to core-2, which runs it and is cut off before its answer or the write leaves.
2. core-2 is backed up, and then starts on an empty disk. The client gets `UNCERTAIN`.
3. The same session's `SREM k 21` gives 0.
4. core-2 is restored from that backup. The member spreads, and the session reads it.

That breaks the promise that such a write takes effect before the cell's later writes, or never. The checker is right.

**Cause,** from the trace and the code. A [doubt](clients-7-an-uncertain-write-outlives-a-later-removal.md) is settled once its home has said what it has, and the router takes a new disk's word for the old one's.
A removal takes only what it has seen, so the write survives when the old disk's contents return.

**Age.** Doubts were settled by the same probe at 704f52a9 and before. An earlier build passes the seed, since its `SADD` is answered there. That steering changed the timing is a guess.
The history was not run on an earlier release. The same steps pass with seeds 1 to 150.

**Test.** `sessions::an_uncertain_write_stays_removed_though_its_home_gets_a_new_disk_and_then_a_backup_of_the_old` in `seeds` is expected to fail.

**No fix yet.** No cell in reach has the write, so the removal cannot name it. The router could note the home's disk with each doubt. If that has been replaced, it would refuse and close the session,
as it does while a home stays out of reach. That is not tried, and would cost such sessions after each replaced disk.
