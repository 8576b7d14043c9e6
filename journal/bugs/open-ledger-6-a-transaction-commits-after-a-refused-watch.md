# ledger 6: a transaction commits after a refused `WATCH`

**Fixed. Found by** a model, as tester.

**Showed as** a commit behind a `WATCH` that a cluster port had answered with `MOVED` or `CROSSSLOT`, 2 times of 2.

**Cause.** The refusal came before the keys were noted. On any port, a lone first `WATCH` ended with its refusal, though its client might have sent the transaction already.

**Fix.** A cluster port's refusal trips the watch. A lone first `WATCH` ends with its refusal only for redis-py, go-redis and Jedis, which wait for that reply. After `MOVED` it ends for any client, once the requests that came with it have run, since that client watches at another cell.

**What is left.** A `WATCH` that is refused for its user's rights or its number of keys trips nothing.

**Cost.** Any other client's next transaction fails, unless it sends `UNWATCH`.

**Tests.** In `sessions`: `watches`.
