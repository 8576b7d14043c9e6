# A stolen field cell can still keep two kinds of write from syncing

**Open.** No fix was tried. **Found by** a model, in the project's own docs and journal.

**Shows as:** a thief claims a dark ship's write, which then never reaches the home, even after the thief is retired. That works if a release up to 0.5.1 made the write, or if the two cells' names hash alike.

**Cause.** Early writes need no [voucher](../vouchers.md). And an actor has only 19 bits of its cell's name, so a twin's signature passes for the author's. About 7% of fleets of 280 have such a pair.

**A fix** for twins must bind an actor to a whole name. Early writes have no signature to go by.

**Expected to fail:** the two `vouchers::a_claimed_write_of_…` in `mesh`.
