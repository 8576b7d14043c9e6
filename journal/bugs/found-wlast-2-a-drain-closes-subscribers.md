# wlast-2: a drain beside large decisions closes subscribers

**Fixed. Found by** a model tester.

**Showed as** "missed notifications" for up to a quarter of the keyspace subscribers, when a depot was drained while clients sent `SET NX` of large values.

**Cause.** The drain made copies late, so they [passed sync](found-tdecide-5-a-bulk-load-stops-decisions.md). A large key is then fetched and merged by itself, and such a merge names no removals.
The announcer took that for a backlog with forgotten removals, and closed the key's subscribers 30 s later. So did any write to a key that was read ahead.

**Fix.** A record over exactly one key hides nothing but that key, so it is announced and raises no doubt. If it changes nothing here, the event tells of the key's state.

**Cost.** Such an event can repeat an earlier one.

**Tests.** `notifications::a_large_decision_that_passes_a_backlog_…` and `a_single_key_that_may_have_come_and_gone_…` in `sessions`. On four real depots, 2 and 3 of 32 subscribers were closed in two runs before, and none in three after.
