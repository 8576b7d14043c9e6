# moves-1: each drop, and each piece of a fill, stopped the whole cell

**Fixed.** It cost time and refusals.

**How it showed.** Among six depots at 150,000 requests a second, p99 was 15 to 40 ms in the calm, and 1.3 to 2.8 s while 132 small copies moved.

**Cause.** The cache is a hash table, so forgetting a range meant looking at every cached key. That was done with all shards locked. In a profile of 8 s it took 2.7 s over the six depots.
That is only 2% of their processor time, and so was overlooked. But some depot stood for a third of the time, and every pipeline has requests at nearly every depot.

**Fix.** The walk locks one shard at a time, and evicts the range's keys that the store has. Each shard then lists those that stay or come, and only they are removed under all locks.
The table holds each key's position, so the walk reads no entry. That costs 8 bytes a key.

| other option | why not |
| --- | --- |
| Leave the keys, and hide them by their epoch | Every use of a key would have to check, for as long as any may be cached. |
| A queue of operators' moves | It would spread the stops, and shorten none. A cell already takes only three pieces at once, the oldest range first. |

With six depots at 40,000 a second on a crowded machine, p99 was 54 to 128 ms in the calm, and 98 ms while 90 copies moved. That is one run.

**Test.** `scope::tests::a_range_leaves_the_cache_before_all_keys_are_locked_and_latecomers_follow`.
