# wlast-2: a drain beside large decisions closes subscribers

**Open, with no test. Found by** a model tester. No fix was tried.

**Shows as** "missed notifications" for up to a quarter of the keyspace subscribers, when a depot is drained while clients send `SET NX` of large values.

**Cause.** Not traced. It began with the commits that [send late decisions past sync](found-tdecide-5-a-bulk-load-stops-decisions.md).
