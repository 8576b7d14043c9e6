# guards-1: a thief claims a cell's future writes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A stolen cell sent an empty frame that claimed 2^40 writes of a depot's actor. Even after `RETIRE`, that depot's writes reached no other home, and `WAIT` confirmed them.
After the first fix, a dark ship still lost all that it wrote in the thief's ranges until it returned.

**Cause.** A field cell may rightly pass on any cell's dots, so a replica takes any `upto`. Later writes of that actor count as held.

**Fix.** A cell takes a new actor when it adopts a map that retires a field cell which was granted any of its ranges (`mesh/src/forgeries.rs`), and as soon as a peer or a frame claims
more than it has written (`replica/src/forgeries.rs`). It then adds a *retraction* to its knowledge (`crdt/src/retraction.rs`): an entry with a random id, which says that a vector without it
is not to be believed beyond the last write that was truly confirmed. Merges and sweeps lower such a vector first, so the hidden writes and removals cross with their own dots. A frame that would
bring the entry without them is rejected.

**Considered.** Writing the changes again under a new actor: counters' runs, deadlines and receipts name dots in their payloads, so it would count twice and lose deadlines. A new actor for each
blackout: vectors would grow with every lost link. Treating any claim to an unsent write as forged: a copy of a running cell's folder makes such claims honestly, and deleted data would return.

**Test.** `trust::a_forged_claim_changes_nothing_in_how_a_dark_cells_writes_merge`, `a_dark_cell_whose_future_writes_a_thief_has_claimed_still_hands_them_over`, and the two tests of a new name.

**Cost.** One more actor for each such cell at each retirement, as at a restart. A retraction costs one entry and one sweep on each link. What another cell had removed of the writes that were
not yet confirmed can come back. No format changed.

**Still open.** A cell can tell only a claim beyond the last write of its present run.

- After a restart, a claim to more of the earlier run is just what a snapshot of the disk would meet, where offering the writes again would bring deleted data back.
  `trust::a_dark_cell_that_has_restarted_since_its_writes_were_claimed_still_hands_them_over` is expected to fail.
- A claim that the cell's writes have overtaken by its return goes unseen. So do the writes that a linked cell sends in the moment before it hears of the claim.
  `trust::a_dark_cell_that_has_written_more_than_was_claimed_still_hands_it_all_over` is expected to fail.

Two fixes were built, run and undone.

- Retracting claims to the last run too. The restarted cell's write arrived. But with no thief at all, a snapshot of a running ship brought a removed member back at the home.
  `trust::a_snapshot_of_a_running_cell_takes_back_no_claim` now guards against that.
- A new actor whenever a field cell loses the core. The writes of both tests arrived. But 50 blackouts with one write each left 50 entries in the range's vector instead of 1, and entries are
  never collected, so every fleet's metadata would grow with each lost link. A thief could still claim a backlog from before the blackout, or the writes of its own dark neighbour.

Closing those needs each cell to sign its dots for each span, and what earlier releases stored has no signatures. A forged round of 2^64 - 1 would still stop collection in its range; that was only read.
