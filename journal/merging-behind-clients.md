# A merge yields by priority and by time slice

## Problem

With the CPU short, clients' p99 went from 3 ms to hundreds of milliseconds or seconds during a merge. A forwarded write
wakes about ten threads, and each waited its turn among all the cells' merging threads. On quiet machines p99 was still 3 to
4 times calm.

All runs are on 8-core AMD EPYC virtual machines under Linux 7.3. The same build's merge time differs by up to 15% between
runs and machines, so only larger differences count. *The storm* is `cellmesh drill --core 8 --field 24 --data 2GB`. Its
floor is 22.7 s, and it needs about twice the cores that it has.

## What may run at low priority

Not the whole merge. It holds a quarter of the key locks at a time, and a sweep's snapshot may hold the log while it syncs.
A preempted holder would stall clients for longer than before. An unprivileged thread also cannot take its priority back.

So only scanning, packing and unpacking move to other threads, as closures that the link's own thread waits for. They hold no
lock that a command needs, and the rest cannot run ahead of them. The same call lets a link pack one batch while it scans
the next, which took an uncapped merge from 193 to 326 MB/s.

## How low

| those threads | the storm | core writes, p50 and p99 | a drill of 100 MB on 2 cores | its p99 |
| --- | --- | --- | --- | --- |
| normal | 47.0 s | 27, 159 ms | 6.8 s | 148 ms |
| nice 10 | 44.4 s | 14, 124 ms | 7.3 s | 67 ms |
| nice 10, and RocksDB's too | 49.5 s | 9, 122 ms | | |
| nice 19 | 51.9 s | 10, 136 ms | | |
| `SCHED_IDLE` ([patch](alternatives/idle-priority.patch)) | 64.3 s | 7, 52 ms | 25.1 s | 48 ms |
| `SCHED_IDLE`, and RocksDB's too | 67.7 s | 4, 30 ms | 64.5 s | 2,441 ms |
| the same, and write-back at nice 10 | 73.4 s | 4, 27 ms | | |

We had expected `SCHED_IDLE` to be free, since it uses every idle moment. But foreground work batches when it is kept
waiting and spreads out when it is not, so it took all that the merge gave up. With RocksDB starved too, writes stalled
behind flushes. None of these reaches twice calm, and merge time is what users wait for, so nice 10 was chosen at first.

## Time slices

On a machine with room, niceness changed little: a woken thread still waited for the running one's slice to end. Linux 6.12
and later let it take over at once if its own slice is shorter. p99 in ms, where calm is 2.1 to 2.9:

| | core writes in `cellmesh drill --data 300MB` | `SET`, `GET` at one depot that merges 600 Mbit/s |
| --- | --- | --- |
| the kernel's slices | 8.0, 6.3, 6.4 | 5.9, 3.8 |
| long ones for merging, write-back and RocksDB | 6.2, 4.7 | 4.0, 2.0 |
| **short ones for commands, the log and links** | 4.6, 4.0, 5.0 | 4.3, 2.0 |

The short slices leave `SET`, `GET` and `INCR` throughput as it was, within 6% either way in three runs. Merging threads get
long ones too, for the sake of other programs. The call has no safe wrapper, and is the one `unsafe` block in the workspace.

## Sixty cells overturned nice 10

`cellmesh drill --core 8 --field 60 --data 1200MB --link-mbit 2 --round-trip 600ms --keys 300` has a floor of 38.8 s, and was
not among the cases that we had tuned on. Nice 10 made it slower than before, with a long tail on a partly idle machine.

| | merge | core writes, p50 and p99 |
| --- | --- | --- |
| 0.1.0 | 59.4 s | 77, 612 ms |
| nice 10 | 71.6 s; 70.4 s with the old shares | 9, 395 ms |
| nice 10, six turns instead of two | 66.5 s | 25, 806 ms |
| nice 10, batches three times as long | 58.6 s | 8, 376 ms |
| nice 0 | 57.6 s | 6, 364 ms |
| nice 0, long batches | 58.1, 53.1 s | 32, 563 and 8, 429 ms |
| **nice 4, long batches** | 55.0 s | 10, 327 ms |

A home has some twenty links and two turns, and each batch waits for a processor twice. So a low priority caps its batches a
second, and a slow link can never make up the time that it stood dry. With short slices for clients, niceness has little left
to add.

The price shows on 2 cores, where a drill of 100 MB had a p99 of 220 ms at nice 4 and 67 to 137 ms at nice 10. In the default
drill's burst of 3 s on 2 cores, clients are no better off than under 0.1.0. The slices gain less against 0.1.0 than the table
above suggests, too: it had a p99 of 3.7 to 5.4 ms in the drill of 300 MB, before full links were compressed harder.

## Wrong guesses

- **Lock hold times.** Pieces of 64 units and 128 KiB, a quarter of the size, left p99 the same (7.1 and 9.4 ms against 7.0).
- **Too many windows.** Polling calm links on a common 40 ms tick while the CPU is short
  ([patch](alternatives/polls-on-a-grid.patch)) gave 44.1 and 43.8 s against 45.5 and 45.9 s, with a worse p99 in one.
- **One flush thread.** Three memtables and two flushes at once gave an uncapped merge 289 to 310 MB/s against 244 to 292, on a
  slow machine. That is hardly more than the noise, and takes memory.
- **Compaction.** Ten files in level 0 instead of four gave 43.0 s against 41.4 s.

## Where the storm's time goes

No part is large. Compressing takes 10% of the machine, flushes 11%, compaction 9%, TLS and sockets 8%, the drill 8%,
unpacking 6%, page faults 6% and the merge rule 5%. Sharing one packed chunk among peers could save at most the first. It
was not built, since each peer's chunk leaves out that peer's own writes and ends where its link's batch does.

What did help:

- **Light compression under shortage.** Thirty level-3 streams that take turns make 115 MB/s, since their tables are always
  cold. At level 1 they make 263 MB/s, of the same size on the drill's documents, and a batch packed alone 461 MB/s for 2.5%
  more. Going light at once gave 38.4 and 42.9 s against 45.1 and 43.3 s.
- **Counting the wait for a turn as shortage.** Sixty links on a strong effort kept all turns busy while no job waited for a
  processor, and took 30 s instead of 16.
- **Light polls.** Most polls of a calm link only read a few records or pass on a confirmation. They now run where they are
  woken. The runtime's own share fell from 7.4 to 5.6%.
- **Memory.** With `--memory 1GiB` instead of the drill's 256 MiB, the storm took 32.5 s against 37.1 s.
