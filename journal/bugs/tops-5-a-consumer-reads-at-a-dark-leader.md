# tops-5: a cluster client's consumer keeps an old value that it read at a dark leader

**Found by** testing operations. It is a gap in the fix of [tclients-11](tclients-11-a-page-of-a-leader-that-crashed.md).

**How it showed.** A key's leader was cut from the other depots, but not from clients. The key was written at another depot, which listed it. redis-py read it at the dark one, got the old value, and was never told of it again.

**Cause.** Tenures cover only the leaders that gave the page. A dark former leader serves too, and sends no `MOVED`.

**Fix.** A cursor remembers the homes that were out of reach when it gave a cluster client a page, and what it had been told before the first such page. It goes back there once any of them is back or retired.

**Test.** `changes::a_cluster_client_that_reads_listed_keys_at_a_dark_leader_ends_with_the_new_values` in `sessions`.

**Cost.** When a home returns, such a consumer is given again all the keys of its ranges that changed meanwhile, and `rescan` if their removals are no longer known. Its cursor is up to twice as long until then.
A cursor has a new last part, and those of earlier releases still work.
