# Trims spared entries that had come in order

**Fixed.** A model tester found it on real cells.

**How it showed.** Two linked cells added in turn. After one `XDEL`, and with 101 entries pending, `MAXLEN 10` left 1,009.

**Causes.** A trim takes a pending entry for late if the entry that would tell has gone. And past 100 pending late entries it spares the rest of their reprieve, with the acknowledged ones.

**Fix.** The header has the ticket of the highest deleted entry. A cell that had seen that entry is no witness against the earlier ones of its lane.

The bound of 100 is gone. Beside the cached key, a trim notes how far each lane had only pending entries, and which of those have changed since. So the next reads only those,
and one after a restart or an eviction reads all pending late entries once. `random_queues` checks that each trim removes as many with no cache.

**Tried and undone.** Once a still higher entry is deleted, the header no longer tells. An id that `*` makes names its cell, so that was used instead. Seed 2985 of `random_queues` then lost a late entry:
after a `DEL`, a cell's ids can start lower, so having seen a higher id of that cell proves nothing.

**What no cell can tell.** A depot adds 5, and then 7, which names 5 as the highest that it had seen. Then 5 is deleted. Whether a ship's 3 reached the depot before 5 or after 7, the stream has the same bytes.
So 3 counts as late, and stays until it is acknowledged.

**Tests.** In `types`, `deleting_a_cells_last_entry_does_not_make_its_earlier_ones_late` and the next three.
