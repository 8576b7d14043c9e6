# found/finder-3: a read was older than its session's query

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** `FT.SEARCH` giving 1 and then `HGET` 0, at a ship that was building the index.

**Cause.** A home answered in the ship's place, and the router owed what it had shown only at the first position of each stretch.

**Fix.** A walk that another replica than the usual one has answered is owed over every range that it touches. Writes to held keys do not wait for that.

**Test.** `queries::a_read_is_no_older_than_a_query_that_another_home_has_answered` in `sessions`.
