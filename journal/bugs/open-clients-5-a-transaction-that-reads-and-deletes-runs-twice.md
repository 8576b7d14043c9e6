# clients 5: redis-py runs a transaction that reads and deletes twice

**Fixed. Found by** a model, as tester.

**Showed as** `[[], 0]` for `LRANGE` and `DEL` after a link's reset, 4 times of 4. The entries were gone with no error.

**Cause.** The connection closed in place of `UNCERTAIN`, since every read counted as harmless, and so did a waiting pop inside `MULTI`. The writes of a streak were not noted at all.

**Fix.** A transaction that both reads and writes gets the error, and so does one with a pop. Each streak counts as a write that must not be sent again.

**Cost.** Those transactions get `UNCERTAIN`. Celery's acknowledgements and its count of a queue still close.

**Tests.** In `sessions`: the two `redis_pys_transaction_gets_its_error_…`.
