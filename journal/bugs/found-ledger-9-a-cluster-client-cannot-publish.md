# found/ledger-9: redis-py's `RedisCluster` cannot publish

**Found by** a model tester, on 0.6.0.

**How it showed.** `RedisCluster.publish` raised "Missing key".

**Cause.** `COMMAND` did not give `PUBLISH` the flag `pubsub`, by which that client routes it.

**Fix.** All commands of the category `@pubsub` have the flag.

**Test.** `cluster_clients_are_told_that_publish_needs_no_key` in `sessions`.
