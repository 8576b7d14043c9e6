# An admitted ship was not awaited in a range that it was leaving

**Found by** a model, as tester, on real cells.

**How it showed.** A dark ship was released, retired by force and admitted. On its return its old write beat a `MESH FINAL`, and `RETIRE` took it with unsent writes.

**Cause.** Admission listed a field cell only where it had been staying, and a cell that no range lists was taken to have handed over.

**Fix.** Admission lists it as leaving wherever it was granted and has ended a term, as it does a core cell. All voters must agree on that, so it waits for protocol 9. `RETIRE` needs proof from any admitted cell that has not come back.

**Test.** `changes::an_admitted_ship_is_listed_where_it_was_leaving_once_all_voters_would_list_it` in `map`, and `retiring::a_ship_that_was_released_and_admitted_again_is_retired_only_with_its_writes` in `mesh`.

**Cost.** Rounds also wait for that ship in ranges that it had handed over long before.
