# routes-5: a refused `WATCH` spoiled a pooled connection

**Fixed. Found by** a model tester.

**Showed as** `OVERLOAD` for every call of a redis-py client, long after the load had ended.

**Cause.** After a refused `WATCH` the cell refused everything up to `UNWATCH`, which redis-py sends only after a `WATCH` that succeeded.

**Fix.** Only the next transaction is stopped. The finder suggested that a new `WATCH` should end that too. But it may name another key, in the same pipeline, so that `EXEC` gets nil, which clients retry.

**Test.** `admission::a_refused_watch_stops_the_next_transaction_and_nothing_else` in `sessions`. It replaces a case of the test before it, which had asserted the bug.
