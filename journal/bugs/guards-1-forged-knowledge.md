# guards-1: a thief claims a cell's future writes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A stolen cell sent an empty frame that claimed 2^40 writes of a depot's actor. Even after `RETIRE`, that depot's writes reached no other home, and `WAIT` confirmed them.

**Cause.** A field cell may rightly pass on any cell's dots, so a replica takes any `upto`. Later writes of that actor count as held.

**Fix.** A cell takes a new actor when its own knowledge is beyond its counter, and when it adopts a map that retires a field cell which was granted any of its ranges (`mesh/src/forgeries.rs`). A forged round no longer overflows.

**Test.** `trust::a_cell_that_sees_its_future_writes_claimed_writes_under_a_new_name` and `a_cell_that_has_heard_of_a_thiefs_retirement_writes_under_a_new_name`.

**Cost.** One more actor for each such cell at each retirement, as at a restart.

**Still open.** Writes between the forgery and the new actor stay unsynced. At a dark ship that is all it writes in the thief's ranges until it returns: `trust::a_dark_cell_whose_future_writes_a_thief_has_claimed_still_hands_them_over` is expected to fail. Refusing the claim would stop relays, and no bound on a rise is safe, since dots in a range have gaps. It needs signed dots, or writing those changes again under the new actor. Neither was tried. A forged round of 2^64 - 1 would still stop collection in its range; that was only read.
