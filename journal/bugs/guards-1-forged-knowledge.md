# guards-1: a thief claims a cell's future writes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A stolen cell sent an empty frame that claimed 2^40 writes of a depot's actor. Even after `RETIRE`, that depot's writes reached no other home, and `WAIT` confirmed them.
A dark ship lost all that it wrote in the thief's ranges until it returned.

**Cause.** A field cell may rightly pass on any cell's dots, so a replica took any `upto`. Later writes of that actor counted as held.

**Fix.** A field cell's claim to another's writes needs a [voucher](../vouchers.md).

**Test.** `vouchers::*` and `trust::*` in `mesh`, and `stolen::a_courier_file_that_claims_another_cells_writes_is_refused`.

**Earlier fixes.** Releases 0.5.0 and 0.5.1 took a claim back afterwards. Their entries are still read (`crdt/src/retraction.rs`), and none is made.

1. A cell took a new actor when a field cell of its ranges was retired, or when a peer claimed more than it had written. It added a *retraction* to its knowledge: an entry with a random id,
   which says that a vector without it is not to be believed beyond a floor. That missed a claim which the cell's writes had overtaken.
2. So a replica recorded which of this run's writes had left it, and after a retirement retracted a claim to any other. That brought back deleted data if a clone's writes had left by a neighbour or a courier.
3. So each run added a *stamp* to its knowledge, which showed a later start of the same disk.

Three cases stayed open: a write that had left by a neighbour or a courier, a restart in the dark, and a return before the thief was retired. In each, the writer sees the same after a forgery as after an honest clone.
No record at the writer can tell the two apart, so the claim has to be refused where it arrives.

**Failed attempts.** All were built, run and undone.

- Saving the record of what had left in a note. It can be out of date with no thief, on a snapshot or after a crash, and any retirement then brought deleted data back.
- Retracting every claim beyond the last run's writes. A snapshot of a running ship brought a removed member back. `trust::a_snapshot_of_a_running_cell_takes_back_no_claim` guards against that.
- A new actor whenever a field cell loses the core. 50 blackouts with one write each left 50 entries in the range's vector instead of 1, and entries are never collected.

**Considered.** Writing the changes again under a new actor: counters' runs, deadlines and receipts name dots in their payloads, so it would count twice and lose deadlines.
