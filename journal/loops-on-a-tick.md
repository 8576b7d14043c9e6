# A tick for busy loops, which was taken out

## Problem

Six depots spent about 90 µs on a request of the relief mix, and half as much flat out. No function stood out. The difference was small batches: a wake-up, and a packet each way, for nearly every request.

## Options

| option | verdict |
| --- | --- |
| Always hold links to a beat | 50 clients that each wait for their reply would get 25,000 a second at most. |
| Tick when clients send before they are answered | A library that shares one connection among a few callers does that too, and would be slowed. |
| **The same, but only while the rate of requests does not fall (built)** | Clients that never overlap see no tick. Others that are slowed see it for 2% of the time. |

On a tick, only another loop wakes a loop. Sockets and the log wait for the next one, and each link is written once, after all turns.

## What it gains

Five depots at 30,000 requests a second, four clusters side by side on a shared machine, without link-time optimisation. One run each.

| build | µs a request | p50, ms |
| --- | --- | --- |
| before | 132 | 15 |
| with the smaller changes below | 126 | 18 |
| and a tick of 1 ms | 112 | 15 |
| or of 2 ms | 119 | 13 |

**That is about a tenth, and hardly above the noise.** The machine was so crowded that loops woke only about once a millisecond with no tick. No run was made on a quiet one, where both the gain and the added wait should be larger.

In the calm of a storm at 150,000 a second, the six depots went from 12.2 processors to 9.3 to 10.2, but p50 from 3.7 ms to 9 to 14. That build also shipped and spaced its commits,
and compilers filled the machine, so neither change can be put down to the tick alone.

## Why it was taken out

One build ran the tenth-size storm up to 40 s into the merge, once with the tick and once without, on a shared machine.

| | depots' processors in the calm | calm p50, ms | p50 in the first 10 s of moves, ms | refused |
| --- | --- | --- | --- | --- |
| with | 9.7 | 8.5 | 526 | 87,280 |
| without | 9.9 | 5.9 | 219 | 304 |

So it saved nothing that shows at this load, and made every wait longer. [The patch](alternatives/loops-on-a-tick.patch) puts it back.

## Smaller changes

None was timed by itself.

| change | what it spares |
| --- | --- |
| A forwarded read is sent at once also while its home reads ahead, unless its own key was fetched. | a wait for the log, and a report of the latest knowledge |
| A lent socket is read with one call, into a buffer that stays. | a second call and an allocation for each packet over 4 KiB |
| A link is lent from 30 messages a second, in place of 80. | four changes of thread for a request among 40 depots |
| A routine message of the mesh waits up to 100 ms for a packet to travel in. | up to three packets a second on each link |
| A depot with one thread for commands still has one for its links. | silence while its other tasks run |

## Taken back

Six depots on a crowded machine once refused half of their requests for minutes, with their loops using 0.4 of a processor each. That ended when homes stopped sweeping for commits that they had shipped. These two were suspects first, and neither was shown to matter.

| change | what is wrong with it |
| --- | --- |
| One stream for a link with few requests under way | A busy session never runs out of unanswered requests, so it stays on that stream. One wait for the disk then holds up the whole link. |
| A loop that ticks counts as less full | Loops that got little processor time were joined into one, which got less. A loop that never sleeps now counts as full, also if it keeps being relieved. |
