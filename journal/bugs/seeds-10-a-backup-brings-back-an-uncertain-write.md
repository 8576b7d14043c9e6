# seeds-10: a backup of a replaced disk brings back an `UNCERTAIN` write

**Fixed.** Found by the second play of seed 52005954 on 084a8b4a. Seed 52012057 looks alike, and was not traced.

**How it showed.**

1. core-1 forwards `SADD k 21` to core-2, which runs it and is cut off before its answer or the write leaves.
2. core-2 is backed up, and then starts on an empty disk. The client gets `UNCERTAIN`.
3. The same session's `SREM k 21` gives 0.
4. core-2 is restored from that backup. The member spreads, and the session reads it.

That breaks the promise that such a write takes effect before the cell's later writes, or never. The checker is right.

**Cause,** from the trace and the code. A [doubt](clients-7-an-uncertain-write-outlives-a-later-removal.md) was settled once its home had said what it had, and the router took a new disk's word for the old one's.
A removal takes only what it has seen, so the write survives when the old disk's contents return.

**Age.** Doubts were settled by the same probe at 704f52a9 and before. An earlier build passes the seed, since its `SADD` is answered there. That steering changed the timing is a guess.
The history was not run on an earlier release. The same steps pass with seeds 1 to 150.

**Fix.** No cell in reach has the write, so the removal cannot name it. Its session is ended, as when the home stays out of reach. Each fence notes the disk that its write went to.

| way into the same bug | now |
| --- | --- |
| The new or restored disk answers the probe. | The answer names its disk, from protocol 8 on. The asking cell's own view may be older than that answer. |
| It answers before it knows that it is an old one. | It names none. Other sessions go on, and it is asked again for the write's own. |
| The home is retired by force, so its doubts are dropped, and is later admitted. | The view's disks are compared first. |
| The removal goes to the same home, and so met no doubt. | That holds only on the same link. |

**Cost.** A connection that got `UNCERTAIN` is closed if that home's disk is replaced or restored while the doubt stands.

**Tests.** `given_up::so_it_is_if_its_home_is_back_on_another_disk_…` and the one after it in `sessions`. The seeds' timing has changed since, so `an_uncertain_write_stays_removed_…` in `seeds` passes without the fix too.
