# The yardstick shows no gain over 0.8.0

**The aim was to halve an answered request's cost on the yardstick, and it is missed.** 0.8.0 takes 229.0 µs and `de5b3e42` takes 229.9, as medians of three runs.
No change has a gain that is larger than the spread, alone or with the others. None shows a cost either. The load barely reaches what the changes were made for, so this says little of the full size.

## Method

Six programs ran on one machine with 32 processors (virtual, AMD EPYC, 128 GiB, Linux 6.18, ext4) that ran nothing else. Its host had other tenants. All were built with the unchanged release profile.

| program | code |
| --- | --- |
| 0.8.0 | `e39f4238` |
| fixes | `16b5d13c`: the bug fixes before the speed work |
| [cold reads](one-lookup-for-a-cold-key.md) | the fixes and `2ddd2f5d` |
| [syncing](a-late-crowd.md) | the fixes and `7f26b8c7`, `647e28ba`, `3584d86e` and `e506b16e` |
| [request's path](looking-on-the-beat.md) | the fixes and `e5e2365d`, `4ea6cc1e`, `b38dda88`, `55f8aa6b` and `a0d6f01f`. Four lines were fitted to the older code, which lacks `6a825967` |
| all | `de5b3e42`: the three groups, and later bug fixes |

```sh
STORM=FIXES scripts/yardstick.py FOLDER PROGRAM --core 12 --regions 2 --keys 60000000 \
  --rate 80000 --hot 1000 --threads 2 --memory 512MiB
```

0.8.0 stored the keys once, in 264 s, while the other programs were built. It then ran the yardstick on them as a warm-up, which passed: 250.1 µs with 31.8 of compaction, p50 3.6 ms, p99 89.0 ms, and none refused.
Each timed run got a fresh copy of that folder of 9.2 GiB. The fixes' program made the load for all. A run measures 16 s, with 960,000 requests at the depots, which used 12.4 to 14.3 processors.

Each of three rounds began with 0.8.0. The other five followed in the table's order, starting at the fixes in the first round, at syncing in the second, and at all in the third.

## Results

**Every run passed its checks, and none refused a request.** Each cell has the three rounds in order, and no run is left out. "Withheld" is the share of processor time that the host took during the whole run.

| program | µs for each answered request | median | p50, ms | p99, ms | withheld, % |
| --- | --- | --- | --- | --- | --- |
| 0.8.0 | 223.1, 229.0, 231.4 | 229.0 | 4.5, 3.0, 2.6 | 24.9, 21.0, 18.9 | 5.4, 2.0, 0.2 |
| fixes | 205.9, 229.8, 228.0 | 228.0 | 6.9, 2.6, 2.7 | 29.4, 17.5, 21.9 | 12.2, 0.3, 0.5 |
| cold reads | 217.4, 228.6, 232.6 | 228.6 | 4.5, 3.5, 2.8 | 25.4, 19.0, 19.5 | 7.6, 2.6, 0.6 |
| syncing | 223.3, 225.6, 230.7 | 225.6 | 3.9, 3.2, 2.4 | 20.4, 19.7, 16.4 | 4.0, 2.1, 0.1 |
| request's path | 221.5, 231.7, 226.1 | 226.1 | 4.2, 3.1, 2.6 | 26.0, 21.6, 23.6 | 4.9, 0.8, 0.1 |
| all | 223.6, 229.9, 230.4 | 229.9 | 2.9, 3.2, 2.8 | 20.4, 20.0, 19.4 | 1.1, 1.7, 1.2 |

Every median lies within 0.8.0's own range: that of the cost, which is 3.6% wide, and those of the p50 and the p99.

The machine's page cache holds the whole store. So each round ended with two more runs, in which a script dropped the first tenth of each depot's table files from that cache twice a second. Cold reads went first in the second round.

| with a tenth dropped | µs for each answered request | median | p50, ms | p99, ms | withheld, % |
| --- | --- | --- | --- | --- | --- |
| fixes | 231.8, 233.1, 237.2 | 233.1 | 2.8, 3.8, 3.5 | 18.7, 27.3, 21.3 | 0.2, 1.4, 1.2 |
| cold reads | 234.3, 227.0, 233.1 | 233.1 | 2.9, 2.8, 2.7 | 18.2, 22.9, 17.0 | 0.4, 0.4, 0.4 |

The reader threads fell from 7.8, 10.1 and 8.8 µs to under 2.5 in each run, which is more than their spread. But the command threads rose by 6 to 7 µs in each round, and the whole shows no gain. The latencies' ranges overlap.

These are the largest kinds of thread, in µs for each answered request. Figures by thread, the readers' too, lack threads that ended during a run. The balancer was on, and changed the map in some runs.

| program | commands | log | replication | changes of the map |
| --- | --- | --- | --- | --- |
| 0.8.0 | 172.4, 182.3, 179.5 | 17.8, 18.8, 21.1 | 9.8, 8.5, 8.5 | 4, 1, 2 |
| fixes | 160.5, 178.6, 180.1 | 14.5, 20.2, 19.6 | 9.0, 8.3, 9.0 | 4, 0, 5 |
| cold reads | 172.8, 181.8, 185.1 | 17.7, 18.9, 19.3 | 8.6, 8.5, 8.7 | 0, 3, 0 |
| syncing | 178.1, 174.2, 183.7 | 18.3, 19.4, 21.3 | 8.6, 8.8, 8.1 | 0, 0, 0 |
| request's path | 173.5, 180.2, 176.2 | 18.2, 19.1, 19.2 | 9.3, 8.9, 9.0 | 0, 2, 5 |
| all | 178.7, 184.4, 181.8 | 19.8, 18.6, 20.8 | 8.7, 8.6, 8.4 | 0, 0, 0 |
| fixes, a tenth dropped | 175.2, 168.9, 175.2 | 19.0, 17.9, 19.2 | 8.0, 8.0, 7.5 | 0, 0, 3 |
| cold reads, a tenth dropped | 182.2, 174.9, 181.9 | 19.1, 19.1, 20.6 | 8.5, 7.8, 8.2 | 1, 2, 3 |

**The lowest cost is no gain.** The fixes' 205.9 µs came with the most time withheld, and the worst latencies. Late threads probably gather more requests in a turn, so a busier machine looks cheaper.

## What stands in the way

The command threads take nearly four fifths of the cost. In the warm-up they had 1.01 turns for each request, so requests share few wake-ups. A depot here gets 5,000 requests a second and has 11 peers, against 28,000 and 39 at the full size, where a request cost only 146 µs.
No profile was taken, so the reasons below come from the design and the threads' times.

| change | why this load hardly reaches it |
| --- | --- |
| cold reads | It saves a hand-over once reads go to the disk. Even with a tenth dropped, the readers were only 4% of the cost, where cold reads were a fifth at the full size. |
| syncing | It is mostly for late homes with many ships. This load has 12 ships and no overload. |
| request's path | It is mostly for cells that keep a beat, and depots on loopback have no delay and keep none. Its fewer allocations do apply, and do not show. |

Two later changes to syncing, `04e76704` and `4c74f895`, were not timed. The copies were of a cluster that 0.8.0 had founded, and the upgrade was never finished. So whatever waits for protocol 9 was not timed. None of the three groups does.

A yardstick that can judge these changes needs delay between its depots, a page cache that is smaller than the store, and more load on each depot. Until there is one, only a storm on many machines can.
