# tops-5: a cluster client's consumer keeps an old value that it read at a dark leader

**This is open.** It is a wrong answer.

**Found by** the tester of operations. It is a gap in the fix of [tclients-11](tclients-11-a-page-of-a-leader-that-crashed.md).

**How it showed.** A key's leader was cut from the other depots, but not from clients. The key was written at another depot, which listed it. redis-py read it at the dark one, got the old value, and was never told of it again.

**Cause.** Tenures cover only the leaders that gave the page. A dark former leader serves too, and sends no `MOVED`.

**Why it is open.** No fix was built. One to try: a cursor keeps the place that it had when a home went out of reach, and lists from there again once that home is back.

**Test.** `changes::a_cluster_client_that_reads_listed_keys_at_a_dark_leader_ends_with_the_new_values` in `sessions`, which is expected to fail.
