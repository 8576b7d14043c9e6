# check-2: a depot that restarts during a backlog forwards writes to keys that it holds

Found by the checker of promises.

**How it showed.** During its check at start, a depot forwarded reads of keys that the other home had read ahead. It then forwarded all writes of that range until the backlog ended.

**Cause.** The choice of a server put a replica that lacks some keys behind one that has them, also if it was the cell's own and could fetch them.

**Fix.** Keys that the cell's own replica can fetch do not count against it. Those that it cannot fetch still do, since reads of them would be refused.

**Test.** `detours::a_restarted_home_takes_writes_itself_though_the_other_has_read_keys_ahead` in the `sessions` tests.

**Cost.** The first request for each such key waits for a fetch.
