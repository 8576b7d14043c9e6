# What was added to an expired collection stayed in memory

**Found** in the list of promises, as a part of X76.

**How it showed.** With a ship dark, 1.5 million members that were added to an expired set took a cell with 128 MiB to 452 MiB.

**Cause.** Reads saw a copy of all that had outlived the deadline.

**Fix.** The copy is given up at 4 MiB, and the stored key is read through a screen, as an [erased](storage-10-deleting-counters.md) one is. The keeper deletes such a key's
expired members in steps, and `DEL` takes them with the rest. To give `OOM` instead would have stopped a cell's writes for another cell's darkness.

**Tests.** `growth::adding_to_an_expired_set_beside_a_dark_cell_stays_within_memory` and `longer_lives::very_many_additions_to_an_expired_key_show_as_few_do`.

**Cost.** The stored index counts hidden members, so such a key still builds its ranks, reverse edges or order for random members in memory, if a command asks for them.
