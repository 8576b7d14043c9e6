# Sessions are checked at the server, and routes are hints

This replaces the design in [session-guarantees](session-guarantees.md), [waits-during-moves](waits-during-moves.md),
[waits-of-forwarded-requests](waits-of-forwarded-requests.md) and [held-ranges-stay-open](held-ranges-stay-open.md).

## Problem

A route opened only on a replica that had all that any client of the cell had been shown of the whole range. Two outages
followed from that.

- One key that was read ahead of a backlog made the bar one that no other home could reach until the backlog had crossed. A
  move then shut the slot for over 80 s.
- A home that died with a few writes left every session that had seen them refused for good, and pools never reconnect.

A third fault had the same root. The router's waits added up to 9.5 s, and stock clients send a request again sooner.

## The deadline

It has since [moved to the connection](one-deadline.md).

| client | gives up after | then |
| --- | --- | --- |
| go-redis | 3 s for a whole pipeline | sends it again, up to three times |
| redis-py | 5 s without a byte | sends it again |
| ioredis, node-redis | never | |

go-redis was read, not run. So the wait is 2.6 s, and a home gets 0.1 s more to say that it has not run a write. One clock for
each request had been rejected before, because it refuses a command that is merely late in a long pipeline. A clock for each
connection, which every reply starts again, does not. After a wait has run out the rest of that pipeline waits no more, or two
slow keys would still take go-redis past its 3 s.

The price: a value that its link needs more than 2.6 s for cannot be read through forwarding, and a write of one is `UNCERTAIN`
though it arrives. A go-redis pipeline whose replies trickle for over 3 s is still sent again.

A half-close looks like a hang-up, and `nc` sends one right after its request. So a hang-up counts only once a reply has been
owed for 100 ms.

## What a request carries

| option | verdict |
| --- | --- |
| A vector in each request | 3 KB at 280 actors, for each of a thousand requests in flight after a switch. On paper. |
| The forwarding cell asks a replica to cover the need, and then sends | Simplest, but a round trip more at each switch, and a key that was read ahead needs a question of its own. On paper. |
| A need for each session | Pools must see each other's writes, so most of it is the cell's anyway. On paper. |
| **One need for each range, told to a stream when it changes, and checked at each request's keys (chosen)** | Nothing is sent or checked while a route keeps its server. |

The cell's own replica is reached through the same protocol, so the router runs no command and has one kind of server.

Processor time for each request, in µs, at the forwarding cell and at all four cells. `valkey-benchmark` with 64 connections
sent everything through the cell that is no home. Medians of three runs, on a machine with a load of 100 to 200, so rates are
not given.

| | `SET`, 16 deep | `GET`, 16 deep | `INCR` | `GET` |
| --- | --- | --- | --- | --- |
| before | 8.9, 35.9 | 9.2, 13.1 | 96, 208 | 86, 100 |
| after | 8.8, 33.4 | 8.0, 12.1 | 99, 235 | 87, 103 |
| a second copy before each answer (below) | 10.3, 52.3 | 8.8, 13.0 | 112, 314 | 88, 106 |

Unpipelined `INCR` ranged from 184 to 217 before and from 184 to 249 after, rising with the machine's load.

## Outliving a home

32 connections sent pipelines of 16 `INCR` through one of five cells, and connected anew when closed. The busiest other home
was stopped or killed for good, and the load went on for 5 s. Two runs of each, on the same loaded machine.

| design | fault | last error after | `BEHIND` | closed | answered increments that are out of reach | one `INCR` in calm, median |
| --- | --- | --- | --- | --- | --- | --- |
| refuse the session (before) | stop | 0.8 s, and never ending | 0, 344 | 0 | 0, 28 | 1.1 ms |
| | kill | never ending | 27, 1,070 | 0 | 1, 67 | |
| **end the session (chosen)** | stop | 1.2, 1.3 s | 7, 9 | 1, 2 | 2, 6 | 1.0 ms |
| | kill | 0.5 s | 35, 122 | 4, 20 | 19, 76 | |
| answer once a second home has it ([patch](alternatives/second-copy-before-answering.patch)) | stop | 3.5 s (one run) | 0 | 0 | 0 | 3.9 ms |
| | kill | 0.1 s | 0 | 0 | 0 | |

No session went back in time in any run. About 110 writes were `UNCERTAIN` in each, and 273 in the slow one.

The second copy hides nothing and closes nobody, which is better after a failure. But every forwarded write pays for it: nearly
four times the latency with the homes on one machine, up to 80 ms more between real depots, and half as much processor time
again. The prototype polls each millisecond, so some of that could be won back. A read of a busy key waits too. A home whose
neighbour in the tree has stopped cannot answer, which probably explains the 3.5 s. And a home that is cut off from all others
must answer alone, so sessions would still have to be ended.

Replies that carry their change were not built. A read shows other cells' unreplicated writes, so each reply would carry those
too, and a home would have to take frames from a field cell for keys that it does not hold.

Closing a connection is itself a cause to resend. So the connection first waits until the client has paused, answers all that
it sent, and only then closes. Since closing is cheap, a session no longer remembers its last 128 keys, only when it was last
answered in each 64th of the ring.

## What went wrong

- **A survey stopped after two rounds,** while the requests that it was for were still held. It now runs for as long as one may wait.
- **Choosing a route's first server counted as a change,** so a pipeline waited a round trip for each range that it had not used.
  A ship's `SCAN` still failed after the walk had been made parallel.
- **A write that was held until its deadline got `UNCERTAIN`,** also at the cell's own replica. Hence the 0.1 s.
- **A pause of the whole cell used up deadlines,** and a held key was refused. The own replica now gets one more try.
- **Two promises meet** when a home comes back with an answered write to a key that the cell holds by now: pools see it, and
  held writes never wait. Reads wait for it. Other sessions' writes do not, and merge with it as concurrent ones.

## A transaction on a tag that was split

| option | verdict |
| --- | --- |
| Run it in parts at each home | Not atomic anywhere. |
| Keep a home in common for all pieces of every tag | That home takes all of a hot tag's writes, which defeats the split. |
| Move the pieces together while the tag is pinned | Pins are by hash slot, so they would tie unrelated slots for good. |
| **Join the tag into one slot when a command first needs that (chosen)** | The command waits for the move, and a large tag's transactions get `BEHIND` until it ends. |

Only the last was built.

## Left as it is

This has [changed](outliving-a-home.md) for a machine that is gone.

A silent home is still given up after 750 ms. That is over 1% of a minute, so p99 in that minute cannot stay near calm. A shorter
wait would make a busy machine's pauses cost `UNCERTAIN` writes.
