# history-3: an admitted depot's writes stay hidden

**How it showed.** The black-box checker found it in 0.3.0. With no majority, a linked home gave nil for the depot's write, also under `STRICT` and after 65 s.

**Cause.** No link synced with the depot until two more changes of the map had announced its disk and listed it.

**Fix.** `ADMIT` lists it ([traced-R1](traced-R1-an-admitted-depot-loses-increments.md)), and frames pass while the map names no disk for an admitted cell.
Reports, handovers and vouching still need the announcement, which voids all earlier reports. Keeping the disk's name through `RETIRE` was rejected, since it would
change what a stored `Retire` does.

**Test.** `comebacks::an_admitted_core_cell_is_waited_for_at_once_and_hands_its_writes_over_without_a_majority` in `crates/core/mesh`, which fails without the fix.

**Cost.** None.
