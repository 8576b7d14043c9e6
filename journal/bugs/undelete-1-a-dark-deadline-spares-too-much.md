# After an undelete, a dark cell's deadline spares too much

**Fixed, but for very large keys.** A model found it by reading the code.

**How it showed.** A ship gave a counter of 10 a deadline, and the core added 3. After the deadline it should be 3, but it was 13 if the core had deleted and undeleted it meanwhile.
A set of 41 writes likewise kept the one member that the ship had seen.

**Cause.** A number came back as one write, and neighbouring writes shared an [heir](../undelete.md) beyond 32. A deadline takes an heir only if it names all that it stands for.

**Fix.** A number lists its old runs, and each other write gets its own heir. Commands read that list only if a deadline has seen a part of a page. Giving a write many dots took quadratic time, so `number_pending` now looks only at what has changed since its last call.

**Open.** The list is in memory with the key's deadlines, so it ends at 512 KiB, which is 90,000 to 260,000 separate writes. Later pages share four heirs each. A fix would keep the list in units of its own.

**Tests.** `revival_edges::a_dark_deadline_takes_…` in `types`. The one whose member shares its heir is expected to fail.

**Now refused.** `undelete` works out from the backup whether a key's heirs would fit, with an eighth to spare. If not, and a holder is dark, it leaves and lists the key, also with `--force`.
The cell still shares heirs when it is told to, so the marked test stands for a holder that goes dark during a run. Test: `transfer::undelete::nothing_is_written_unasked_…` in `cells`.
