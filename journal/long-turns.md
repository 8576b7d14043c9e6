# A thread that is held up gives its other clients to a new one

## Problem

Beside a merging document of 3 × 100,000 edits, reads of other keys waited up to 84 ms. The merge was not the cause. A client that
counted the document's members took 20 ms a call on its thread, and then waited there for the document's lock. Cold reads and
`MESH CHANGES` held threads for 0.7 s in the same way.

## Options

| option | verdict |
| --- | --- |
| Foresee heavy commands, and run them elsewhere | Needs a look at the key before each command, and misses waits for locks and for the disk. |
| Have the replica report that it is about to be slow | A cheap edit of a large document would pay for a thread switch too. |
| One thread looks every 4 ms, and takes over a loop that is still in the same turn | The first design. It woke twice for a lone request, which was 2.4% of a fleet's processor time. It also took a thread that had lost its processor for a busy one, and started 399 threads in 15 s. |
| The loop keeps putting off a timer. If that rings, a thread looks whether the turn is blocked or still computing | Chosen. It costs one system call in 3 ms under load, two for a lone request, and no wake-up. |

One key in 1,024 also shared the document's lock. Taking the entry out of its shard for the time of the work would have touched
every place that locks. Moving the position to a shard for heavy keys touches only the lookup, by one load.

## Result

`cellmesh-scale bystanders`, one thread a cell, 4,096 other keys, three runs on an idle 8-core VM. The longest read at any of the three cells
took 26, 21 and 15 ms, and the longest write 28, 43 and 16 ms.

## Limits

Requests that another cell forwards share a stream, and still wait behind a slow one in it. A loop has at most eight long turns under way.
