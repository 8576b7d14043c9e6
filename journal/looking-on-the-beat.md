# Reading a busy cell's sockets on its beat

## Problem

At the storm's full size the way of a request through the command threads took about 35% of a depot, or 50 µs, beside cold reads. No function of ours has 2% of those threads.
Each step meets cold caches, so a request costs about as much as the turns, packets and wake-ups that it does not share.

The [beat](keeping-requests-together.md) held only the router and the links' output. Each packet that came still woke a thread. A client had a turn for each of its packets, and one more for its replies, though its requests then waited for the beat.

## The least

These are estimates for 28,000 requests a second, 13 busy links, 16 clients and a beat of 4 ms. Such a beat has about 110 requests.

| part | for each | µs a request |
| --- | --- | --- |
| a read and a write for each socket | 58 calls of 4 µs in a beat | 2.1 |
| TLS both ways, and four copies | 1 kB | 0.7 |
| parsing twice, routing, and the answer | | 1.5 |
| the command | | 2 |
| all | | about 6 |

## How it was measured

The machine had a load of 70 to 190 on 32 processors, and its kernel could not delay packets. So the builds had a [patch](alternatives/stretched-beat.patch) that starts the beat at three links with no delay, and stretches it.
Five depots with one copy took the relief mix at 15,000 a second on three processors, with a beat of 6 ms. That gives a link 3 or 4 requests in a beat, as the full size does at 2 ms.
The two builds of a row ran at the same time, and changed processors between runs. Figures are the command threads' µs for each request, and compare only within a row. The third and fourth rows also differ in two bug fixes.

| change | before | after |
| --- | --- | --- |
| sockets are read on the beat | 68, 58, 62 | 56, 47, 65 |
| the same among nine depots, with 2 requests for a link in a beat; one run | 143 | 95 |
| fewer allocations, and none for a key that is not fetched | 73, 79, 76 | 73, 74, 65 |
| no copy of a forwarded key or for a need, and doubling by load | 63, 61, 62 | 64, 62, 63 |
| a beat twice as long; two runs | 67, 63 | 53, 55 |

**This load has no fetched keys, no needs and no cold keys, and takes a quarter of a processor at each depot.** So it does not reach the changes for those, or the doubling by load, whose gain is only that of the last row.
They were made for what profiles of real depots show: 1.1 to 1.9% for readiness, 0.7% for looking over a pipeline's keys, and some of the overlay's 2.8%. None of them was timed on a load that reaches it.

**With about one request for each socket in a beat, nothing is gained.** Twelve depots took the storm's calm at 16,000 a second on six processors, one build after the other, before and after all these changes:

| | before | after |
| --- | --- | --- |
| command threads, µs | 145, 144, 173 | 151, 169, 167 |
| their wait for a processor, µs | 1,147, 1,116, 933 | 408, 643, 536 |
| p99, ms | 425, 376, 264 | 257, 255, 140 |

The old build's threads were late, which gathers requests too. Six depots at 7,000 a second gave 139 and 145 against 138 and 156. Half of their requests are local, so their clients are not patient.

## What it costs

Clients that wait for each reply, on five depots with a beat of 2 ms. Figures are the p50 in ms, before and after all changes.

| load | before | after |
| --- | --- | --- |
| `GET`, 50 clients | 4.4, 4.7, 4.5 | 4.0, 4.4, 4.6 |
| `GET`, 500 clients | 9.3, 11.6, 12.5 | 8.4, 8.7, 11.0 |
| `SET`, 50 clients | 7.4, 8.0, 8.4 | 7.8, 8.0, 8.4 |
| 20 pipelines of 100 `GET`s | 10.6, 9.9, 11.6 | 11.8, 11.5, 11.6 |
| `GET` of 1 MiB, 20 clients | 19, 19, 23 | 24, 24, 22 |
| no beat: one client | 0.14, 0.18, 0.23 | 0.15, 0.15, 0.22 |
| no beat: 50 clients | 1.6, 2.1, 2.1 | 2.3, 1.9, 2.0 |

On one thread a forwarded read waits a beat and a half, as before. With links and clients on other threads than the router, it is up to two and a half. A local command of a client that mostly forwards now waits half a beat.
Decisions and cluster clients' writes wait for the links' look too. Those were not timed.

## Options

| option | outcome |
| --- | --- |
| **A second epoll set for the sockets that can wait** | Chosen. Others wake the thread as before, and a cell with no beat makes no further call. |
| The whole loop sleeps until the beat | Not built. Cluster clients and lone local ones would wait too, as with [the tick](loops-on-a-tick.md). |
| Read each such socket blindly on a timer | Not built. Thousands of quiet clients would each cost a call in every beat. |
| The log's sync wakes no thread on the beat | Not built. At the full size there is about one for a hundred requests. |
| Fewer copies inside TLS | Not built. rustls reads 4 KiB at a time, and grows and shrinks its buffer for each larger record. That is under 2% of these threads. |

A link's round trip now includes the waits for both ends' looks. So the beat goes by the least that a link has ever had, or it would lengthen itself.

## What stands in the way

These threads are still several times the least. In the measured load, system calls take 23% of them, the allocator 8% and copies 7%. The rest is spread over hundreds of functions that each miss the cache a few times.
Reports and floors take about 3% of a depot for reads of keys that have just changed. They were left alone, since sessions' promises rest on them.
