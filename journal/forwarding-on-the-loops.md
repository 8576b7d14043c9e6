# Command loops route requests, and borrow busy links

## Problem

A forwarded read changed threads six times, and one thread did all of a cell's TLS and routing. With six cells at 60,000 requests a second,
that thread took a quarter of all processor time.

## Options

| option | verdict |
| --- | --- |
| Each loop has connections of its own to every peer | Links would be judged, paced and ordered several times over, and a full loop would look dead. On paper. |
| Loops write to the link's socket, and its task reads | It saves half of the changes of thread. On paper. |
| **A busy link's connection is lent to a loop (chosen)** | One connection, with the same code for liveness and pacing. A read changes threads twice while client and link share a loop. |

A link between depots is lent once it brings 30 messages of forwarding a second. Its task looks five times a second, and takes it back when it has brought few.
That is also what it sees if the loop is held up, so no command can silence a link for long. Links to field cells are never lent.

The router is a duty of the loops too. It is still one, behind one lock, since what clients were shown is owed by the whole cell.
It takes about 12 µs for a forwarded request on a crowded machine, so it would limit a cell to 80,000 or more of them a second. Routes as a snapshot were not built.

## What it gains

The relief mix on six cells, with and without the change, in builds without link-time optimisation. The machine was shared and overloaded, so these are rough.

| offered, a second | | µs a request | of those, the links' thread | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 60,000 | before | 169, 158 | 44, 40 | 4.4, 7.9 | 43, 66 |
| | after | 183, 128 | 1, 1 | 2.0, 15 | 20, 321 |
| 10,000, on four cores | before | 271, 269 | 51, 51 | 26, 27 | 90, 732 |
| | after | 267 | 11 | 35 | 118 |

**The serial thread is gone, but no saving of processor time shows above the noise.** Its work has moved to the loops, and most of that is packets: there are over two for each request.
A second run after the change at 10,000 fell behind, and is left out.

## Smaller changes

None was timed by itself. The shares are from profiles of the code before.

| change | what it replaces |
| --- | --- |
| A report names a range and the few entries that rose, and the asker gathers those in a table | building vectors anew at both ends for each message, 5 of 116 µs |
| A poll looks only at the links that were touched | a walk over all, 1.6% of a depot's time among 280 cells |
| A new map keeps the routes that it does not change | ranking all ranges' homes anew, 4% of a ship's time there |
| On a lent link an acknowledgement waits 3 ms for a request to travel with | a packet of its own for every 8 KiB |

## Links that carry little

Among many depots each link carries few requests, so what a message costs by itself counts most. All figures are from a machine with no idle time.

| change | effect |
| --- | --- |
| An answer asks for no ping, timers wake a loop only when they are due, and a round sends once, at its end | 14 lightly loaded depots: 983 to 836 µs a request, and 4.1 to 3.2 packets |
| A busy loop gives away clients first, so that links stay with the router | a quarter fewer sleeps, and a lower p99 in five pairs of five; the same processor time |
| Tried: waking other loops only at the end of a round | 65 to 73 µs either way; taken out |
| Tried: keeping all forwarding on one loop until that is 85% busy | the same; taken out |

**The aim of 45 µs is missed.** The relief mix costs 78 to 90. The profile is flat, and about 35% of it is the kernel's.

Running the loops [on a tick](loops-on-a-tick.md) was tried, and taken out.
