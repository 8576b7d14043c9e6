# A push during the undelete of a large list lands inside it

**Open.** No fix was tried. **Found by** a model, by reading the code.

**Shows as:** `RPUSH` between the two pages of a list of 10,050 ends at index 10,000. Nothing is lost. That list was made by single `LPUSH`es. Lists made by `RPUSH` did not show it.

**Cause.** The push takes a rank just after the last element that has come back, and the next page keeps its old ranks.

**A fix** might bring the last element back with the first page.

**Expected to fail:** `revival_gaps::a_push_between_the_pages_of_a_list_ends_after_them_all` in `types`.
