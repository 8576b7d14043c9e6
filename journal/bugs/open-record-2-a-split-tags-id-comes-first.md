# open/record 2: in a split tag, ids come before their jobs

**Found by** a model, as tester of 0.8.0.

**How it showed.** Once the balancer had split a busy tag, up to a third of the ids of sorted sets and streams had no job, and up to 14% of a list's that shared a pipeline with it.

**Cause.** A pop's causes covered only the queue's range, whose knowledge says nothing of the other parts. And a push ran at its own cell while the write before it was still on its way to another part.

**Fix.** After a pop, the next read of another part [asks its homes what they have written](../origins-of-elements.md), and waits for that. A field cell's element spreads its guess over all parts. A push in a split tag goes through the router while its connection has unanswered requests, and waits there for the tag's writes at other replicas.

**Tests.** The last three in `sessions/split_tags.rs`.

**Cost.** Only in split tags. A read after a pop takes a round trip to the part's homes, and gets `BEHIND` while a linked one does not answer. A pipeline that alternates between a forwarded part and pushes to a held one takes a round trip for each pair.

| pipelines of 500 at one of four depots, on two processors of a busy machine, two runs | before | after |
| --- | --- | --- |
| `RPUSH` to a whole tag | 19 and 20 µs each | 23 and 16 µs |
| `LPOP` there | 164 and 205 µs | 164 and 140 µs |
| `ZADD` to many keys of a split tag, of which the depot holds one part | 31 and 30 µs | 2,494 and 2,867 µs |

That last load is about 85 times slower. It could be spared if a push waited only for earlier writes that are no pushes, or whose keys its element names. That was not built, and it would miss a job that is itself a collection and is not named.
