# A stolen field cell can still keep two kinds of write from syncing

**Narrowed.** **Found by** a model, in the project's own docs and journal.

**Shows as:** a thief claims a dark ship's write, which then never reaches the home, even after the thief is retired. That works if a release up to 0.5.1 made the write, or if the two cells' names hash alike.

**Cause.** Early writes need no [voucher](../vouchers.md). And an actor has only 19 bits of its cell's name, so a twin's signature passes for the author's. About 7% of fleets of 280 have such a pair.

**Fix for new cells.** If any cell links to other hosts, `provision` gives no new cell a name that hashes like that of another, or of any folder beside it. `ship-132` and `ship-280` are such a pair.
Folders that are there stay as they are. `users::beyond_loopback_no_new_cell_gets_a_name_that_hashes_like_anothers` in `cells` shows it.

**No fix is possible for writes of 0.5.1 or earlier.** A home gets the same frame, which covers a write and lacks its value, in these two histories:

1. A ship writes under 0.5.1, and syncs with a neighbour, whose client deletes the key. The neighbour links.
2. The neighbour is stolen. It has seen an earlier write of that run, so it knows the actor, and claims the next one without having had it.

The ship's disk is the same too, if in the first it goes back to a backup from between its write and that sync. No signature exists in either. Taking the write later would bring a deleted key back in the first.

**Not fixed: writes that twins have already made.** The home cannot tell the claim from a write that the neighbour itself made and deleted. The ship's return would tell, unless all 43 random bits of the two actors were alike too.
But by then the home has taken the claim, and [no claim can be taken back](guards-1-forged-knowledge.md). That is a limit of this design, and no proof that a fix is impossible.

**Not fixed: later writes of twins that are there.** A twin's actors have 8 more bits of its name, and a home could refuse the other twin's word for those. But one in 256 of that cell's older actors has the same bits,
and its honest writes would then never sync. Binding actors to whole names would take a new form of actor, and was not tried. Replacing one twin by a cell with a new name ends it.

**Expected to fail:** the two `vouchers::a_claimed_write_of_…` in `mesh`.
