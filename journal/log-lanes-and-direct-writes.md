# The log: one counter for all threads, and direct writes

## Who numbers a write

A dot gets its number when its entry takes its place in the log, with the key still locked. The first build did that
under one mutex, held only to copy an entry that was already encoded. That looked short enough, and was not: `INCR` in
the engine ran at 738,000 a second on one thread and 899,000 on three. A cache line takes 63 to 166 ns to pass between
two cores of that machine, and each write moved the lock, the counters and the end of the buffer. With the waits it was
about a fifth of the profile.

| option | outcome |
| --- | --- |
| one mutex | The figures above. It is the engine as of the commit "Shorten a command's path". |
| a thread that owns each key | Not built. Every command would cross threads twice, and `MULTI` and merges need many keys at once. |
| an actor for each thread | Not built. It multiplies every vector in the cluster by the number of threads. |
| a lane for each thread, and one counter (chosen) | 595,000 on one thread, 1,354,000 on three and 3,304,000 on twelve. That was another machine, so compare the scaling and not the rates. |

One ticket gives both the place and the dot. With two counters, a merge could fall between dot n and dot n - 1 in the
log, and a frame that ended there would cover a write that it did not carry.

Lanes do nothing for one hot key, whose memory still moves between cores: 1,057,000 increments a second on one thread
and 603,000 on three, measured before lanes.

## How a block reaches the disk

Microseconds of wall time / processor time for one write and its sync, on ext4 in a virtual machine:

| block | append | overwrite | overwrite, direct | direct with `O_DSYNC` |
| --- | --- | --- | --- | --- |
| 4 KiB | 317 / 84 | 148 / 37 | 130 / 29 | 150 / 37 |
| 64 KiB | 299 / 83 | 196 / 60 | 175 / 42 | 173 / 42 |
| 512 KiB | 573 / 200 | 424 / 138 | 309 / 47 | 298 / 46 |

So segments are filled with zeros ahead, reused, and written directly. `O_DSYNC` gains nothing, and would hide whether the
write or the sync failed. With no spare at hand the open segment grows, so a commit never waits for zeros.

A log that takes a backlog doubles its segments and keeps one ahead, so it wrote more zeros than data. Where 280 cells merged on one disk, that took 845 MB/s, and most logs waited for it.
So while syncs have over 128 KiB on average and the disk has room, a new segment is left as a hole. Small commits that follow in that segment cost as much as appends.
The merge's refusals then fell from 3,700 to 370, in one run each. That was not timed apart from the change that stopped sweeps from spreading, and the first ten seconds still wrote 970 MB/s.

One block is in flight at a time, and clients that do not pipeline wait for one and a half syncs on average. With a second
in flight they would wait for one and a quarter. But two writers of 8 KiB took 201 to 239 µs for each sync, where one took 130
to 183, so the wait would be no shorter. Recovery also tells damage from a torn end by knowing that every earlier block was
synced.

## When a commit starts

The log's thread took a fifth to a quarter of a saturated cell's processor time, for about 3,000 commits a second. The guess
was that fewer, larger commits would most help clients that do not pipeline, whose ratio to Valkey was the lowest.

One process [switched between these rules](alternatives/commit-gaps.patch) at random every 24 ms, and counted the requests of
each. A figure is the rate over that of committing at once: the least and the most of three runs of 6 s, on a quiet 32-core AMD
EPYC virtual machine, with no link-time optimisation.

| least gap between commits | `INCR`, 4 cores | 16 deep | `SADD`, 50 clients | `INCR`, 16 cores | 16 deep |
| --- | --- | --- | --- | --- | --- |
| **1 ms while every thread is busy** | 1.00 to 1.03 | 1.02 to 1.14 | 0.96 to 0.99 | 0.95 to 1.09 | 0.98 to 1.02 |
| 2 ms while every thread is busy | 0.96 to 1.05 | 1.01 to 1.16 | 0.96 to 1.00 | 0.97 to 1.05 | 0.98 to 1.07 |
| 0.5 ms while every thread is busy | 0.97 to 1.05 | 0.96 to 1.07 | 0.94 to 0.97 | 0.98 to 1.07 | 0.98 to 1.00 |
| 1 ms while more than half are | 0.99 to 1.02 | 0.99 to 1.14 | 0.96 to 0.99 | 0.90 to 0.96 | 1.02 to 1.05 |
| 0.7 ms while any is | 0.95 to 0.98 | 0.97 to 1.08 | 0.81 to 0.84 | 0.94 to 1.02 | 0.98 to 1.05 |

The guess was wrong. Halving the commits gave unpipelined writes nothing: their clients wait longer, and the threads sleep
meanwhile. The largest single cost in their profile is waking the client for each reply. Pipelined writes do keep every
thread busy, and gain up to a seventh. The rule that was kept never holds a commit back while a thread is idle, so a lightly
loaded cell answers as soon as before.

Separate builds agree. These are thousands a second on 4 cores, for commits `45c130c` and `9627706` in turn, on the same kind of
machine: the median and the range of three runs of 2 s. The second also reads the heads of log entries without serde. Only
pipelined `HSET` is clear of its earlier range in every run.

| command | unpipelined, before | after | 16 deep, before | after |
| --- | --- | --- | --- | --- |
| `INCR` | 137 (137 to 142) | 134 (126 to 137) | 831 (763 to 883) | 890 (744 to 897) |
| `HSET` | 131 (124 to 146) | 133 (122 to 139) | 501 (449 to 521) | 559 (532 to 583) |
| `SADD` | 128 (114 to 132) | 133 (126 to 147) | 609 (574 to 720) | 779 (672 to 793) |

## Huge pages

The profile of a merge is mostly cache misses. With transparent huge pages the engine merged 518,000 small items a second
instead of 378,000, and 162,000 documents instead of 99,000, in one run each. They are switched on once the cache holds
8 MiB, since an idle cell cannot spare their slack. It still pays 2 MiB for the page that is touched before `main`.
