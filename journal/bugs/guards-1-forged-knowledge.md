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

**Second fix.** That found only a claim beyond the last write, and missed one that the cell's writes had overtaken. Now a replica also records which of this run's writes have left it, by link, fetch or courier.
Once it has heard that a field cell of its ranges is retired, it retracts a claim to an unsent one. Without a retirement such a claim is believed, since a clone makes it honestly. So it is after a signed mark
of another run of the disk.

The simulator's seeds assert that no claim is retracted. They were also run with every unsent claim of a running cell made fatal, to find ways out that the record misses. That showed that the frames with which a cell
merges its own fetched keys name its unsent writes. So only frames of links and courier files are held against the record.

`trust::a_dark_cell_that_has_written_more_than_was_claimed_still_hands_it_all_over` and `a_backlog_that_was_claimed_exactly_crosses_with_its_removals` show the fix. The three tests named
`a_retirement_brings_back_nothing_that_…` guard the honest cases.

It costs a lock for each frame.

**Third fix.** The second caused a bug. If a clone of a dark cell ran while the original went on running, and its writes left only by a neighbour or a courier, no mark showed it. After a retirement
the original offered them again, and what had been removed of them came back.

Evidence of a clone must travel with the writes, and only knowledge does. So before a run packs a courier file, or links to a field cell that may pass its writes on, it adds a *stamp* wherever earlier runs
have written: one entry, whose id is the disk's count of progress at that start, signed by the cell. A run believes a claim that comes with the stamp of a later start than its own. A thief has seen only
earlier ones. A run's own actor would not do, since anyone can make one up, and a clone need not write.

`trust::a_clones_write_that_crossed_by_a_neighbour_stays_removed_after_a_retirement` failed before, and so did `operations::a_clones_write_that_went_by_courier_stays_removed_after_a_retirement`.
`a_thief_cannot_pass_its_claim_off_as_a_clones` guards the second fix.

It costs one more entry in those ranges for each such run. No format changed: to 0.5.0 a stamp is a write that was removed. A clone that runs 0.5.0, or whose disk is full or has failed, adds none.

**Failed attempts.** All were built, run and undone.

- Saving that record in a note while the cell has no link, so that it covers earlier runs. The restarted cell's writes arrived. But a tester of sync showed that the note can be out of date with no thief: on a
  snapshot whose later writes left by a neighbour or a courier, or after a crash just as frames leave. Any retirement then brought deleted data back.
- Retracting every claim beyond the last run's writes. With no thief at all, a snapshot of a running ship brought a removed member back at the home.
  `trust::a_snapshot_of_a_running_cell_takes_back_no_claim` guards against that.
- A new actor whenever a field cell loses the core. 50 blackouts with one write each left 50 entries in the range's vector instead of 1, and entries are never collected.

**Still open.**

- A write that has left by way of a neighbour or a courier may rightly be at the home, and removed there. Its writer sees the same as after a forgery, and offering it again would bring deleted data back.
  `trust::a_claimed_write_that_only_a_neighbour_has_had_is_still_handed_over` is expected to fail. Closing this needs each writer to sign its entry in every vector, which was not built.
- After a restart, a claim to an earlier run's writes is just what a snapshot of the disk would meet.
  `trust::a_dark_cell_that_has_restarted_since_its_writes_were_claimed_still_hands_them_over` is expected to fail.
- A cell that returns before the thief is retired believes the claim, unless it goes beyond the present run's last write. No fix would keep those writes: until then the thief can delete them as they arrive.

So the first two stay open after the failed attempts above, and the third cannot be mended. Stamps do not help the first two: a stamp shows a later start, but a snapshot's original goes on with no start, and a neighbour passes writes on with none.
