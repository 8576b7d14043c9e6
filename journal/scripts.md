# Scripts, watches and messages

Celery, RQ, BullMQ, Dramatiq, two rate limiters and redis-py's `Lock` all failed for want of these. The options were weighed on paper.

## Lua

`mlua` with the reference Lua 5.1, since scripts are written for that. Each thread keeps one state, and scripts see it only through read-only views. A state that a script has left anything in is thrown away.

A hook ends a script at its limit, but cannot interrupt a function of C. Lua's pattern matcher can run for hours, and in 5.1 overflows its stack on a long pattern. So that one function is written anew, with a bound on both.

## Undeclared keys

BullMQ makes a job's key from a counter, inside the script.

| option | why not |
| --- | --- |
| Lock each key as the script meets it | Locks would be taken in no order. |
| Lock the whole tag | Its keys lie in all shards. |
| **Undo the script, and run it again with more keys** | Chosen. It goes on for a moment as if the missing keys were empty, so one more try is usually enough. |

## `WATCH`

A list of watches at the replica would need cleaning up after every lost link. So the session keeps a hash of the key's dots and its last place in the log, and `EXEC` compares them.

## `PUBLISH`

Core cells send every message to each other, as in Redis Cluster. Telling them of subscriptions would save traffic, but a `SUBSCRIBE` would then wait for all of them. A field cell's link is dear, so that one is filtered.
