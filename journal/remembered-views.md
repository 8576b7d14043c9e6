# Reading ahead must cost no more than being level

## Problem

In the first storm with cheap resets, the return still collapsed. At the homes of `{stock}` and at the ships, reads of fetched keys had become the largest cost:

| share of the host's samples, in the merge | homes of `{stock}` | hosts of ships |
| --- | --- | --- |
| running commands on a view of a fetched key | 6.1% | 14.3% |
| judging whether a read may run, and looking at held requests again | 12.0% | 5.0% |

A merged counter keeps its sum between commands. A fetched one was merged with the replica's and added up again for each command, over hundreds of runs, and twice for a write.
A cell that fell behind thus became slower, which is the loop that makes a collapse last.

## Options

- **Merge the fetched key at once.** That gives it knowledge of its own, which every later window must carry. It was the cause of an earlier collapse.
- **Keep the verdict of each read for a tick.** A backlog can take evidence back, so that would settle safety by old news.
- **Keep what a view has worked out, and check at each use that it still holds.** Chosen.

## What was built

A view's units and indexes are kept with their *basis*: the dots of the replica's key, and each actor's first fetched version that the replica had not seen. The second is needed because knowledge can come to cover a version that the key never had, which must then vanish.
A cell's own write keeps both views, and its dot is filled in at the next use. Another cell's write makes them be worked out anew, as it does a merged counter's sum. Test builds work every small view out again, and assert that it is the same. Views take at most a quarter as much memory again as fetched keys.

Judging a read searched four vectors for each of 560 actors. It now walks them side by side, and a held request stops at the first write that it lacks.

## Gain

In the next storm that reached its merge, the busiest depots spent 1.3% on views and 1.6% on held requests, and all commands at the ships took 9.4%, from 25.1%. That run had other hosts and other changes, so **neither change was timed by itself.**
The test counts the work: 20 writes and 20 reads of a fetched key of 100 parts work out two views, where by the code they took 60.

Held requests are still looked at again whenever the replica publishes. Keeping the write that each lacks, and waking it only for that, was not built.

## A dropped range

Seed 52013080 failed that assertion as a home left a range. The basis noted only what the replica had not seen, as if knowledge could only rise, but a drop forgets it. A fetch's answer then met a view that hid a member which a new one showed.
The basis now also has each actor's last fetched version that was seen. That seed then passed, and `memories.rs` has a test of it.
