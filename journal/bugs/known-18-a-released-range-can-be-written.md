# A stolen field cell can write to a range that it has released

**Open.** No fix was tried. **Found by** a model, in the project's own docs and journal.

**Shows as:** after the handover has ended, the cell starts in the dark on a disk from before the release, writes, and links. The home takes the write.

**Cause.** A home takes a cell's late writes to every range that it ever held, until it is retired.

**Two histories look alike:** an honest ship that is restored from a backup does just the same, and its writes must not be lost. So a fix cannot drop them, but could hold them for an operator.

**Expected to fail:** `trust::a_thief_cannot_write_to_a_range_that_its_cell_has_handed_over` in `mesh`.
