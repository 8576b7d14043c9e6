# A client of another database overwrote the keys of database 0

**Found by** a model tester, on real cells.

**How it showed.** ioredis with `db: 1` reported one error and went on. Moving in from Redis did the same with each further database.

**Cause.** `SELECT 1` was refused, and the connection stayed in database 0.

**Fix.** It is refused every command on keys until it selects 0 or is reset.

**Test.** `commands::a_client_that_has_selected_another_database_touches_no_key_of_this_one` in `sessions`.
