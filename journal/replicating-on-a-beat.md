# Replication runs on one beat

**Problem.** A lone `SET` among four depots put threads to sleep 90 times, and 280 calm cells filled 20 processors. Profiles were flat.
Each link had two tasks, which woke at every publication and walked all of history. Each merged frame had a commit of its own, and
each publication woke the mesh and reading ahead. So the cost followed the number of wake-ups, each with cold caches, and not the work.

## What was built

| part | what it spares |
| --- | --- |
| One thread publishes, and then polls every calm link that is due. It does so once in each *gap*, unless somebody waits. | Two tasks for each link, the publishing thread, and most publications with all that they wake. |
| A link's *feed* lists the records that touch its spans. | The walk. A link that nothing touches is never polled, and cannot fall out of history. |
| A window keeps its records as history has them, and folds them when it closes. Records that cut keys or differ in span are still listed item by item. | A tree of items for each link. |
| A turn's merges go to one worker, and to another only if that is late. | A hand-over for each frame. The thread itself never waits for the disk, so a cold key holds up no other link's sending. |
| Merges ride on the next commit. The sender says when a batch is awaited, and a reader of a merged key asks for its sync. | A commit for each frame. |
| Gaps and windows grow after 2 s of steady writes. | Messages. A lone write still leaves at once. |
| A calm window between depots is not compressed. | zstd, which was 3% of a depot's time. |
| More than five homes relay in a tree. | The first home of the tag that all ships hold sent every write to nine others, and took 1.1 processors against their 0.4. |

A half with a backlog still has a task of its own, so merges of backlogs keep their turns and their low priority. New writes that
queue between homes no longer count as a backlog: they used to yield to the writers that made them, until they had to be swept.

## Figures

These are single runs of the `quick` profile on five cores of a crowded machine, which about doubles every time. Trust the ratios and the
counts. The parts were not timed one by one, and the later build also has other work on forwarding.

| | before | after |
| --- | --- | --- |
| three depots, 250 `SET`s a second: sleeps for each | 52 to 55 | 12 |
| the same: processor time for each | 3.0 to 3.2 ms | 1.2 to 1.5 ms |
| four depots, a lone `SET` every 50 ms: sleeps | 96 to 103 | 55 to 61 |
| a depot with 96 uninvolved ships, over the same with one | 1.1 | 1.1 |
| six depots, the relief mix at 20,000 a second: the log's, replication's and the pool's threads, for a request | 85 µs | 50 µs |
| the same: all threads | 178 µs | 174 µs |
| the same: p99 | 105 ms | 41 ms |

280 calm cells on one machine still took 21 processors, with the beat but before the tree and the uncompressed windows. Sync was
18% of a depot's time and 12% of a ship's, and the log 14% of a ship's.

## Not built

| option | why not |
| --- | --- |
| One encoding of a window for all links | Each link's stream names actors, vectors and parts by what it has already carried, which is what keeps a ship's bytes low. Records are shared until then. |
| A return whose bytes do not follow the number of holds | A ship with 300 tags sends 33 kB and gets 29 kB, against 2 kB each way with one. The mesh, sync and reading ahead each name all spans, and each would need digests. |

[Shipping the log](shipping-the-log.md) and [spacing commits](spacing-commits.md) came later. The first was taken out, but for its slower field links.
