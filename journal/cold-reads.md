# Cold keys are loaded before the command runs

## Problem

A command that missed the cache read the store on its own thread, with its shard locked. On a disk capped at 2,000
operations a second, eight clients that read cold keys took the p99 of a ninth, which read one cached key, to 94 ms. A
restart and a merge also read one key after the other: with 100 million keys and a cold page cache the restart took 11.3 s.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| More threads for clients | Fewer connections share each stall, but some always do. |
| Abort the command at a miss, and run it again | Commands cannot be undone, and one may have changed its key or taken its index out by then. |
| Let a spare thread take over the event loop when a turn is slow | It covers every kind of stall, but the shard stays locked, and reads would overlap only one per timeout. |
| `RWF_NOWAIT` or io_uring | RocksDB's C interface has neither. The first [came later](one-lookup-for-a-cold-key.md). |
| Ask RocksDB's own cache first, and on a miss load the key on another thread with no lock (chosen) | It must guess the members that a command needs, and cannot see the page cache. |

A loaded key enters the cache only if it is still absent and no later epoch has been stored. A key that changed meanwhile
fails one of the two. The command then runs whether or not its key stayed, so nothing can starve.

## When to hand over

This took four tries, since a block in the page cache is read in 10 µs and a hand-over costs about 50.

1. Whenever the process had read from a disk in the last two seconds. The file system reads its own bitmaps while a cell
   only writes, so that was always. Each new key was also looked up twice.
2. For 50 ms for each page read. A few evicted pages then made a `GET` on 30 million keys take 0.155 ms instead of 0.096.
3. By the time spent in slow reads. Under the relief mix on a fast disk, with 1,200 reads a second reaching it, the readers
   took 0.3 of a core and the p99 was 3.0 ms. The release with no readers had 2.6 ms. So a wait now counts by its square,
   to leave short ones to the command's thread. With 10 GiB stored that showed no gain: 2.2 cores against 2.0 before, in
   builds that also differed otherwise. On a fast disk the hand-over is still a cost, and the likeliest thing to cut next.
4. Only by the slow reads of threads that went to the disk themselves. In the storm with 2 billion keys, the readers took up to 0.3 of a core while 2% of the time in reads was for the disk.
   A read that lost its processor for 5 ms had counted for 250, if any thread had read a page meanwhile. This was not timed by itself.

We had expected the mix on data beyond the page cache to need the readers. On a disk that answers in 150 µs it does not.
They matter on a slow or saturated one, where the 94 ms above became 0.3 ms, and at a restart, which now takes 1.2 s.

## A false alarm

The first runs of the mix had a p99 of 110 ms. One machine sent all 112,500 requests a second through a tunnel that could not
carry them. With the load on each cell's own machine it was 3 ms.
