# open/record-6: a cluster client's deleted key comes back with its killed leader

**Fixed for a killed leader's `SET` or `HSET` and a later `DEL`, but for a moment. The rest is open.** Found by a model, as tester. A `MESH FINAL` whose answer is lost [has the same cause](../final-removals-from-outside.md).

**How it showed.** A leader was killed while it alone had an unanswered `SET`. redis-py sent that again to the next leader, and deleted the key there. When the first was back, so was the key: 12 keys in 7 of 23 kills.

**Cause.** A removal takes only what its cell has seen. A write is on the leader's disk before anything of it may leave, so for the time of one sync no other cell can know of it.

## Two histories

| | the first `SET` comes from | its reply | the key must end |
| --- | --- | --- | --- |
| 1 | a cluster client | is held for a second home, and never leaves | absent |
| 2 | a client of the ordinary port | is `OK` | with that value, since the `DEL` never saw it |

In both, the leader is killed before the write has left it, and the next leader runs `SET` and `DEL`. The log has the same entry in both, and every other cell has seen the same messages.
So no cell of 0.8.0 can tell them apart, and what drops the write in the first loses an answered one in the second.

## Options

All were weighed against the code, and only the last was built.

| option | why not |
| --- | --- |
| Have the next leader's removals beat the dead run's writes, by a seal or by claiming to know them | It loses the answered write of history 2. Each removal also leaves a record until that leader is back. |
| Drop the log's unsent end at a restart | The same loss. And the write has replaced an older value, which is gone from that disk. |
| Tell a second home of each key before the write runs | It is sound. But each write pays a further round trip, and after any kill the keys that were in use, the hottest first, are refused until that leader is back. |
| Send the carbon before the log is written | It is sound only if the log waits for its answer, and with it the ordinary port. A restarted cell would also find others with later writes of its own, which is how a restore is noticed. |
| Tell the histories apart, and have the returning leader take back its write | Chosen. See below. |

## The fix

1. The log marks a cluster client's `SET`, `SETEX`, `PSETEX`, `HSET` and `HMSET`, by another first byte of its entry. A note saves that a run has answered alone.
2. While a home is silent, a leader that hears most homes notes each key that a cluster client deletes, with what it had seen.
3. After a start, a cell asks the other homes about the last 4,096 marked writes in its log. It deletes a key that has nothing but those and what such a deletion saw.

The first design held the log's end back from the links until every home had said that it lacks it. That would keep answered writes from leaving while a third home is down.
It is not needed: a leader has every write that an earlier one has answered, or refuses its key. So a cluster client's deletion that did not see a marked write shows that the write was not answered.
A write is kept if its disk already knew the deletion, if its time is not before the deletion's, or if its run has ever answered alone. Increments are not marked, since their version also has the earlier ones in it, which an ordinary client may have been answered.

All three parts wait for protocol 9.

**Measured.** The tester's script, one run of ten kills: 0 of 30,797 keys came back.

**Cost.** Such a write compares its command's name and sets one byte. While a home is silent, a cluster client's deletion saves a note, for the first 65,536. A start asks each other home a few questions.

## Still open

- The key can show from when the write has synced until its leader serves again and has the answer.
- The leader was only paused or cut off, is killed again before it has the answer, or has answered alone in that run.
- The write is any other, is in a transaction or a script, has a token, or follows another on its key in a pipeline. Or the removal is one of a member, such as `HDEL`.
- The slot has two homes, or the leader's clock is ahead by more than a takeover lasts.

**Tests.** In `paused_leaders` of `sessions`: `a_key_stays_deleted_though_a_killed_leader_alone_had_its_unanswered_write` is history 1, the test after it is history 2, and the next has the writes that must stay.
`a_key_stays_deleted_though_a_killed_leader_alone_had_its_unanswered_increment` is marked as expected to fail.
