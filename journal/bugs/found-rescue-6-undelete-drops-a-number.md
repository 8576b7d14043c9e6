# Undelete dropped a number that a client added to meanwhile

**Found by** a model tester, on real cells.

**How it showed.** Fields of 100 in a large hash ended as 1, not 101.

**Cause.** Later pages added only the members that were absent.

**Fix.** They add each assignment that is absent, so increments count on top of it.

**Test.** `revival::a_large_key_names_its_next_page_and_keeps_what_clients_write_meanwhile` in `types`.
