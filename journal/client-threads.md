# Threads for clients and for forwarded requests

**Problem.** A cell should serve twice what Valkey does on the same four cores, with a sync before each reply. A profile
of unpipelined `GET` showed 73% of the time in the kernel and 20% in the program. So that row is decided by system calls
and wake-ups, and pipelined rows by the work for each command.

Rates are thousands a second, measured as in [the figures of 0.2.0](figures-of-0.2.0.md#serving-clients). Two runs of one build on a
virtual machine differ by up to half, which is more than most of these choices are worth. So where a table gives a *share*,
one process switched between the designs every 50 ms and counted the commands of each. Those patches include the switch.

## Who runs a connection

| design | `INCR` | 16 deep | `GET` | 16 deep |
| --- | --- | --- | --- | --- |
| A tokio task for each ([patch](alternatives/task-per-connection.patch)) | 110 | 837 | 201 | 1,853 |
| **An epoll loop on each thread** | 147 | 1,058 | 231 | 1,854 |

The tasks came first, at a fifth of the code. But each sync wakes every waiting task, one by one, from the log's thread.
A loop is woken once, and not at all while it is busy. Pipelined reads wait for no sync, and are the same in both. The
loops also keep a command that reads the disk off the threads that keep links alive.

**io_uring gains nothing.** A [server that only answers `+OK`](alternatives/io-uring.rs), on one thread with 256
connections, took 8.3 to 9.8 µs a request with epoll and 8.6 to 12.3 µs with multishot receives and one system call a round
(Linux 7.3, two machines, three runs each). The time goes to TCP and to waking the client, not to entering the kernel. A
whole `GET` in a cell takes about 9 µs on the faster machine, so an unpipelined row has little left to give.

**Threads that own keys** were not built. On four cores, three requests in four would cross threads twice. Forwarding is that design
with a socket in between, and its hand-overs alone cost more than a local `GET` does. Key locks take 8 to 10% of pipelined
reads, and a zipf load would be stuck on one owner.

| change | share | kept |
| --- | --- | --- |
| Spin for tens of microseconds before sleeping on a key's lock | `SADD` on one set, 16 deep: 1.8 to 1.9. Zipf loads: 0.94 to 1.13 | **yes** |
| Instead, give the connection's turn to others while its key is locked | 1.15 to 1.3 in separate runs, and p95 doubled: those who wait asleep get the lock first | no |
| [Touch a pipeline's keys together](alternatives/warm-keys.patch), so that cache misses overlap | `GET` 0.97 to 0.98; `INCR` 1.0, or 1.07 to 1.12 on even keys | no |
| [Poll for 25 or 100 µs](alternatives/spin-or-pin.patch) before a loop sleeps | 0.93 to 1.09; up to 1.16 for a client with one thread | no: a lightly loaded cell would look busy |
| Pin each loop to a core (same patch) | 0.96 to 1.08 | no: cells that share a machine would collide |
| [The log wakes one loop, which wakes the rest](alternatives/relayed-wakes.patch) | 0.95 to 1.05 with 4 and 12 loops | no |
| Real-time priority or a short slice for the log's thread | within the noise of separate runs | no |
| [Encode a write-back on three threads](alternatives/parallel-write-back.patch) | `HSET` 16 deep: 653 and 687 against 655 and 666, in separate runs | no |

Misses are 45% of a pipelined `GET`: the lock, the table's two arrays, the entry and the value, each waiting for the one
before. Overlapping them looked sure to pay. But under zipf the costly ones are lines that another core has just written,
and locking each shard twice moves those once more.

A key's lock is held for about 25 µs by a pipeline, and a sleeping thread takes as long to wake. So a hot key stood idle
half the time, which no profile showed. Merges do not spin, since they wait for each other for longer.

`HSET` of new fields is the lowest row. The guess was that commands wait while a large hash is encoded under its lock. Sampling
where the threads sleep showed none on a lock: they wait for the write-back, whose time goes to the first touch of new
memory, 800 B a field. A virtual machine whose host must back each new page runs that row a third slower than on a second try.

Writes to one key in a row run under one lock, as one record. Without that a hot key moves between cores for each
command, and the engine alone took fewer increments on three threads than on one.

## Fill one loop first

Connections used to be dealt out evenly, so a cell at a fifth of one core woke every loop in turn. A lone cell cost 18 to 20 µs a request with one thread and 23 to 25 with eight.
Now all start on one loop. One that uses over 60% of a processor gives half of its work to the emptiest, by the time that each duty's turns took in the last 25 ms, and two that fit into 40% for a second
are joined. A choice at the time of connecting cannot work, since pools connect before they send.

Those shares are now 90% and 70%. With 92% of the mix forwarded among four cells, that made a request cost 0.91 of what it had. Two cells with nothing to forward cost 22.9 µs in place of 21.8,
at half the p99, and a lone one the same. The price falls on a few clients that wait for each reply, whose turns queue on one loop: 16 or 50 of them lost 5 to 11% in the mean of noisy runs, and 256 nothing.

## Forwarding

| design | `INCR` | 16 deep | `GET` | 16 deep |
| --- | --- | --- | --- | --- |
| One stream for each link (`STREAMS = 1`; one run) | 94 | 371 | 112 | 596 |
| Four streams, and connections lock the router ([patch](alternatives/submit-under-lock.patch); one run) | 90 | 543 | 108 | 567 |
| **Four streams, and connections queue their jobs** | 91 | 550 | 118 | 642 |

One task at the home capped pipelined writes. A session keeps to one stream while it has requests out, which is all the
order that it needs. The router fills one stream for 256 requests before the next, so light load is not cut into four
times as many messages.

The router's lock was the wrong suspect for reads. Threads were being woken while it was held, and taking connections off it
was hardly more than the noise. What costs is the number of wakes, each 5 to 30 µs in a virtual machine. One request woke ten
threads: homes had a runtime of their own, links shared the main one, and each runtime's workers woke their siblings.

One home and one forwarding cell on 2 cores each; processor time is that of both.

| design | switches for a lone request | its round trip | `GET`, µs each | 16 deep | `INCR`, µs each | 16 deep |
| --- | --- | --- | --- | --- | --- | --- |
| Homes and links on two runtimes of several threads | 10.3 | 277 µs | 13.2 | 3.2 to 3.9 | 17.1 | 5.6 |
| Homes on the clients' loops, links on two threads | 9.3 | 287 µs | 16.2 | 3.1 | 19.4 | 5.7 |
| Homes on the clients' loops, links and the router on one thread | 7.1 | 239 µs | 12.0 | 2.6 to 4.0 | 15.3 | 4.8 |
| **The same, with replies written and read in place** | | | | 2.7 to 2.8 | | |

With six cells that all forward to each other, a `GET` went from 120 to 90 µs at 30,000 a second, and from 66 to 58 µs at
80,000. TLS asks its socket for 4 KiB at a time, so a busy link now reads 64 KiB ahead.

Running asks on the link's own thread would save two more wakes. It was not built, because one slow command would then
silence every link of the cell and make its peers fail over. A pipelined link is still bound by that one thread, at 0.6 to
1.2 µs a request. A stream for each loop, whose answers that loop handles itself, would lift this. But it would cut light load
into more messages, and a cell of a large cluster has one request in most messages already.

A write over several map ranges runs alone on its connection, so pipelined `COPY` between slots pays a round trip each.
Overlapping such writes needs an order among refusals of different ranges, which the simulator does not exercise. Keys with
one hash tag are not affected.

## The load was the limit

Four of eight rows missed 3 × on four times the cores. `cellmesh bench` ran its connections on one work-stealing runtime,
which asks for ready sockets from one thread at a time, and stopped near 550,000 requests a second on any number of cores.
With a loop for each core, the same server gave 398 `GET`s for 295, and 227 `INCR`s for 170.

## A client that never reads

Its connection stops running commands at 256 KiB of unsent replies. It is still read, because clients such as redis-py
send a whole pipeline before they read, and would deadlock. That was not enough for forwarded reads: 40 such clients had
1,024 requests each on the way, for values of 1 MB. They took the cell to 600 MB and starved the link for over 15 s. A
reply cannot be refused once it is asked for, so reads now have a window, which starts at 4 and follows the size of the
replies. The same test ends at 84 MB. A client can still widen its window with small replies first; the cell's buffer
budget then closes it.
