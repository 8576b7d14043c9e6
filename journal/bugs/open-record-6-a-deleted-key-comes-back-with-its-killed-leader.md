# open/record-6: a cluster client's deleted key comes back with its killed leader

**Open.** Found by a model, as tester. A `MESH FINAL` whose answer is lost [has the same cause](../final-removals-from-outside.md).

**How it showed.** A leader was killed while it alone had an unanswered `SET`. redis-py sent that again to the next leader, and deleted the key there. When the first was back, so was the key: 12 keys in 7 of 23 kills.

**Cause.** A removal takes only what its cell has seen. A write is on the leader's disk before anything of it may leave, so for the time of one sync no other cell can know of it.

## Two histories

| | the first `SET` comes from | its reply | the key must end |
| --- | --- | --- | --- |
| 1 | a cluster client | is held for a second home, and never leaves | absent |
| 2 | a client of the ordinary port | is `OK` | with that value, since the `DEL` never saw it |

In both, the leader is killed before the write has left it, and the next leader runs `SET` and `DEL`. The log has the same entry in both, and every other cell has seen the same messages.
So no cell can tell them apart today, and what drops the write in the first loses an answered one in the second.

## Options

All were weighed against the code, and none was built.

| option | why not |
| --- | --- |
| Have the next leader's removals beat the dead run's writes, by a seal or by claiming to know them | It loses the answered write of history 2. Each removal also leaves a record until that leader is back. |
| Drop the log's unsent end at a restart | The same loss. And the write has replaced an older value, which is gone from that disk. |
| Tell a second home of each key before the write runs | It is sound. But each write pays a further round trip, and after any kill the keys that were in use, the hottest first, are refused until that leader is back. |
| Send the carbon before the log is written | It is sound only if the log waits for its answer, and with it the ordinary port. A restarted cell would also find others with later writes of its own, which is how a restore is noticed. |
| Tell the histories apart, and have the returning leader take back its write | This is the way that is left. See below. |

## What a fix needs

1. A mark in the log on each write of a cluster client, and a note on disk before a leader answers alone.
2. A start that keeps the marked end of the last run from its links, until each home has said whether it has that write, a carbon or a notice. If none has, it was never answered.
3. A removal of such a write's versions, wherever a frame from the homes lists the same item. That rests on their journals of removals. Counters and lists need a rule of their own, and so does a leader that was only paused.

That is a new stored form and a new exchange.

**Tests.** `paused_leaders::a_key_stays_deleted_though_a_killed_leader_alone_had_its_unanswered_write` in `sessions` is history 1, and is marked as expected to fail. The test after it is history 2.
