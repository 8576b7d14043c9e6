# A home says when it stops or lags, and routes leave it in time

## Problem

A route left its home only once that was silent or unwritable. Six depots and two ships took 3,000 requests a second, on one shared machine:

| fault | at the other cells, before | after |
| --- | --- | --- |
| six clean restarts, one at a time | 58 of 94,468 requests failed | 0 of 81,004 |
| one depot's syncs take 100 ms | p99 360 ms | p99 6 ms, after 392 ms over the first 10 s |
| they take 1.5 s | a sixth failed | none failed, p99 13 ms |

Each figure is one run. Those of a slow disk before the change are of release 0.5.1.

## Who finds out

| option | verdict |
| --- | --- |
| Each asker times its answers | It cannot tell a slow disk from a slow command or a thin link, and learns nothing more once it has left. On paper. |
| The home's log times its commits | It misses a process that keeps being paused. On paper. |
| **The home samples what a write would wait for, and announces the median (chosen)** | One gauge covers disk and processor, needs no requests, and says when the home is sound again. |

Time for which the store holds up forwarded writes counts too, since the log can be quick meanwhile. So does the time that other depots' requests stand in its queues:
in the full storm, ten homes kept them for seconds while their timers and disks were prompt. That is the median over at least three depots, so that no single long pipeline makes a home slow.

The figure is rounded to a power of two and falls only after 10 s, so routes do not flap. An asker avoids a home only if that lags four times as much as the
median of the cells that it sees. In a storm all lag, and moving routes would only add work.

## How a route leaves

Turning at once would make requests wait at the new home for all that the old one had shown. A slow home is often one that merges a large backlog, and so is far
ahead. So the route turns by the check that already takes it to a better home: once that has what was shown a round ago. Such a round does not wait for the slow
home's own word, which could take seconds.

When syncs jump to 1.5 s at once, the writes that are at the home by then outlast their wait. At first all that stood behind them failed too: 927 requests at the other cells. A session now gives such a write up
when its wait ends, and runs the rest elsewhere, which left 72 to 86. In one run of two, requests still waited for that disk after 10 s. The likely cause was that a late write took its route back there, so a route with a sound server no longer does that.

A stop adds two steps. When no route has the home any more, or none can expect another, the asker sends it nothing further, and says so after the last answer.
The cell then hurries its links to other homes until they have confirmed what it knew. Without that, sessions that saw its last writes would be closed.

## When a home dies

[A later design](leaving-a-silent-home.md) turns sooner, and holds up fewer keys.

A read was refused if its session had sent any write after it, since run again it could show that write. Now only a write to the same key counts.
And a depot's session that has waited 40 ms and two round trips for a silent link keeps its next writes back, so they can go to another home.

The home's last writes die with it, and each key that had been used there then waited for them. But an answer shows no more than the reports before it. So each used position now has the stamp of its last
answer, and is free once the new server has the reports up to that. A session that is ended is refused only the rest. No read at all would fail only if answers waited for a second home, which [lost](sessions-checked-at-the-server.md#outliving-a-home) on its cost.

With all that, six kills at 6,000 requests a second failed no read in one run, against 28 before it, when replication also took longer to leave. A freeze at 12,000 a second failed 9 of about 86,000.

Holding every write back until the reads of its key before it are answered would end the rest. But a pipeline of `GET k`, `SET k` would then take a round trip for each pair.

## Deadlines

A request carries the time that is left of its wait, and the home dates it when the link brings it. One that has queued behind other work until 0.2 s are left is not run.
Its session gets `OVERLOAD` for it and for all behind it, unless it has had a reply since: a long pipeline that moves is only sent again.
A fixed limit on the queue's delay was weighed, and would refuse requests that could still be answered.

## Not built

Routes of only a server, an epoch and a floor, in place of debts, exposure, ledgers and fences. They would close more connections when a home fails, and hold a whole range's writes for a lease.
