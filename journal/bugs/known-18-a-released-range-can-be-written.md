# A stolen field cell can write to a range that it has released

**Open.** **Found by** a model, in the project's own docs and journal.

**Shows as:** after the handover has ended, the cell starts in the dark on a disk from before the release, writes, and links. The home takes the write.

**Cause.** A home takes a cell's late writes to every range that it ever held, until it is retired.

**No fix is possible.** The home has the same disk and gets the same bytes in these two histories:

1. The ship hands the range over. Its disk fails at sea, and the crew restores a backup from before the release. The cell has never heard of that, so it confirms a client's write, and later links.
2. The ship hands the range over, and is stolen with that backup. The thief restores it, makes the same write, and links.

In the first the write is confirmed, and must arrive. So it arrives in the second too. Nor can the ship refuse it in the first: its disk is the same as if nobody had released the range, and a dark cell takes writes to what it holds.
Holding such writes for an operator would keep confirmed ones from readers for as long as nobody looks. Only an operator knows of a theft, and `MESH RETIRE` says so.

**Expected to fail:** `trust::a_thief_cannot_write_to_a_range_that_its_cell_has_handed_over` in `mesh`. Its thief runs the unchanged cell, so it is both histories.
