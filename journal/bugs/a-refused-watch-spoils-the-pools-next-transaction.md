# A refused `WATCH` failed the pool's next transaction

**Found by** a model tester, in 0.7.0.

**How it showed.** At a dark ship, `WATCH` of a key that it lacks got `NOREPLICA`. redis-py put the connection back with no `UNWATCH`, and an unrelated transaction on a held key got `NOREPLICA` too, 5 times of 5.

**Cause.** The keys stayed watched, so that a pipeline whose `WATCH` had failed would commit nothing.

**Fix.** They stay only if the connection watched others already, or had sent more when the `WATCH` was refused. Otherwise its client was waiting for that reply, and knows.
A transaction that needs its watch has read something in between, so its client has had the refusal before it sends `EXEC`.

**Not chosen.** Spoiling only transactions on the refused keys would fail the pool's next plain transaction on such a key, and let one commit that watches a lock and writes elsewhere.

**Left.** A refusal with `OVERLOAD` still stops the next transaction, as the manual says.

**Tests.** `watches::` in `sessions`.
