# Timed beside 0.7.0

Release 0.7.0 (`3c2372df`) and `19f0b4aa`, called "new" below, took turns three times, 0.7.0 first. Each table gives the three runs in order.

The homes of a shared tag take about a sixth of the time in the calm, narrow links no longer hold up sound depots, and a decision is quicker. Only the aim for narrow links was met in every run. **The relief mix at the ordinary port cost more in every pair of runs**: by the medians, 4% on a schedule and 12% flat out. The cause is not known.

## Method

Both were built with `cargo build --release --locked -p cellmesh`, with no profile to guide the compiler. They ran on an idle virtual machine with 32 processors (AMD EPYC, ext4). Each load had a network namespace of its own, and was pinned:

    taskset -c 0-9 unshare --mount --net sh -c 'ip link set lo up; CELLMESH=target/release/cellmesh python3 LOAD'

The two loads of the shared tag and the two of limping depots ran side by side, on separate processors but on one disk. Then the other three ran one at a time. The scripts that sent the loads are not in the repository, so each section says what its load does. `scripts/bench_shared_tag.py` is the project's own benchmark of a shared tag. The comparison with Valkey was not run.

The machine's host has other tenants, and kept its processors waiting, more so in the runs of 0.7.0. That favours the new build, above all in latency. The second pair of runs was the quietest.

| A whole run, of 160 to 165 s | 0.7.0 | New |
| --- | --- | --- |
| Seconds that the processors waited for the host, summed | 395, 43, 168 | 22, 1, 75 |

## A tag that every ship holds

Two homes serve 48 ships, which write as much as 240 do at the peak. Each phase is measured for 10 s, on ten processors. The calm is one load. In the other, the slot moves to a third depot, and then a quarter of the ships return from 15 s in the dark. Every counter was right in every run, and no request was refused.

| Phase | Figure | Aim | 0.7.0 | New |
| --- | --- | --- | --- | --- |
| Calm | The busiest home, ms a second | 250 | 1,564, 1,250, 1,288 | 241, 219, 259 |
| Calm | The other home, ms a second | | 1,447, 1,227, 1,249 | 228, 211, 257 |
| Calm | A ship, ms a second | | 93.7, 84.4, 86.6 | 54.6, 52.2, 61.2 |
| Calm | Sent to a ship, kB a second | | 95.3, 98.6, 100.2 | 76.1, 75.6, 76.1 |
| Move | The busiest home, ms a second | 350 | 2,429, 1,855, 2,258 | 282, 300, 459 |
| Move | The other home, ms a second | | 814, 1,434, 1,336 | 277, 298, 442 |
| Move | A ship, ms a second | | 75.1, 94.6, 94.5 | 57.1, 62.2, 71.8 |
| Move | Sent to a ship, kB a second | | 50.9, 110.3, 113.0 | 82.1, 83.9, 88.4 |
| Return | The busiest home, ms a second | 350 | 2,328, 1,723, 1,847 | 635, 618, 861 |
| Return | The other home, ms a second | | 1,744, 1,416, 1,521 | 558, 556, 661 |
| Return | A ship, ms a second | | 95.2, 85.4, 92.5 | 71.5, 67.7, 77.0 |
| Return | Sent to a ship, kB a second | | 105.4, 81.5, 94.5 | 55.2, 59.9, 62.8 |

The new build met the aims of the calm and the move in two runs of three, and that of the return in none.

## Limping depots

Nine depots on four processors take 4,000 requests a second. For 48 s, two of them take turns of 12 s to limp: their links are 300 ms late each way, or carry 15 kB a second each. The figures are those of the other depots' clients. No answer was wrong.

| Links | Figure | Aim | 0.7.0 | New |
| --- | --- | --- | --- | --- |
| Late | Failed, % | 0.01 | 0.000, 0.000, 0.000 | 0.000, 0.000, 0.000 |
| Late | p50, ms | | 19, 3, 8 | 1, 1, 1 |
| Late | p99, ms | 100 | 719, 605, 605 | 660, 196, 360 |
| Late | p99 in the calm before, ms | | 277, 63, 82 | 98, 90, 151 |
| Narrow | Failed, % | 0.01 | 2.678, 1.634, 1.986 | 0.000, 0.000, 0.001 |
| Narrow | p50, ms | | 38, 4, 9 | 2, 1, 2 |
| Narrow | p99, ms | 100 | 8,139, 7,463, 4,839 | 53, 49, 90 |
| Narrow | p99 in the calm before, ms | | 277, 63, 82 | 98, 117, 165 |

With late links, the p99 misses its aim in every run, and the two builds' ranges overlap. The calm before is slow in both builds. It falls while the loads of the shared tag run on the same disk, which may be why.

## The relief mix at the cluster port

Three cells on six processors are sent 112,500 requests a second, each at its key's leader. A figure is the median of three turns of 4 s. There were no errors. This load checks no answers.

| Figure | Aim | 0.7.0 | New |
| --- | --- | --- | --- |
| All cells' time for a request, µs | 25 | 44.1, 39.8, 41.2 | 40.4, 35.4, 32.6 |
| Of that in the kernel, µs | | 12.8, 12.4, 11.6 | 11.2, 11.2, 10.9 |
| Requests a second | | 111,941, 112,062, 111,619 | 112,283, 112,293, 112,295 |
| p50, ms | | 14.8, 9.7, 27.0 | 10.2, 6.2, 5.7 |
| p99, ms | 10 | 45.2, 20.1, 85.0 | 31.4, 12.8, 15.3 |
| Packets for a request | | 1.24, 1.33, 0.89 | 1.16, 1.31, 1.32 |
| Context switches for a request | | 0.28, 0.35, 0.20 | 0.17, 0.26, 0.25 |

The new build was cheaper in each pair, but the ranges overlap, and both aims are missed.

## A lone decision

One client sends a plain `SET` for 3 s, and then `SET NX`, at each of four depots on seven processors. The figures are median waits in ms.

| Cell | Request | 0.7.0 | New |
| --- | --- | --- | --- |
| The leader | `SET` | 0.66, 0.71, 1.18 | 0.64, 0.71, 0.71 |
| The leader | `SET NX` | 3.54, 3.56, 5.00 | 2.19, 2.05, 2.21 |
| The first home | `SET` | 0.77, 0.66, 1.08 | 0.82, 0.68, 0.72 |
| The first home | `SET NX` | 4.52, 4.22, 6.15 | 2.55, 1.99, 2.28 |
| The third home | `SET` | 0.67, 0.56, 1.15 | 0.65, 0.68, 0.76 |
| The third home | `SET NX` | 5.44, 4.78, 8.92 | 4.14, 3.68, 4.35 |
| No home | `SET` | 0.87, 0.80, 1.50 | 1.12, 0.90, 1.00 |
| No home | `SET NX` | 3.90, 3.69, 6.58 | 2.43, 2.06, 2.23 |

At the worst cell a decision took as long as 8.2, 8.5 and 7.8 plain writes in 0.7.0, and 6.3, 5.4 and 5.7 in the new build. The aim is 4. The new build misses it only at the third home.

## The relief mix at the ordinary port

Six cells on seven processors keep three copies, so half of the requests are forwarded. `cellmesh bench --tests mix --rate 60000 --connections 96` runs once for 10 s, after 5 s that are not counted. Then it runs for 6 s with no rate, with the cells on four processors. No request was refused or answered wrongly.

| Figure | Aim | 0.7.0 | New |
| --- | --- | --- | --- |
| All cells' time for a request, µs | 60 | 87.3, 82.6, 84.4 | 88.1, 93.7, 86.5 |
| Requests a second | | 59,946, 59,965, 59,941 | 59,958, 59,965, 59,933 |
| p50, ms | | 5.9, 2.9, 9.8 | 5.6, 3.1, 5.0 |
| p99, ms | 10 | 31.0, 13.2, 43.0 | 32.1, 13.9, 32.2 |
| Flat out, time for a request, µs | 26 | 33.0, 31.8, 33.4 | 40.8, 37.0, 34.5 |
| Flat out, requests a second | | 102,099, 109,862, 102,539 | 82,499, 98,435, 97,156 |

Flat out, every run of the new build was slower than every run of 0.7.0. On the schedule the ranges overlap. Both builds miss all three aims.

## `961b0000` beside `129113bf`

Three runs each, in turn, on a machine that ran nothing else. The host withheld 27 s in the old build's second run, and 7 s in the new one's first. No answer was wrong.

| | aim | `129113bf` | `961b0000` |
| --- | --- | --- | --- |
| the mix at 60,000 a second: µs a request | 60 | 92, 91, 97 | 89, 93, 89 |
| its p99, ms | 10 | 43, 61, 29 | 8.7, 19, 9.0 |
| flat out: µs a request | 26 | 34, 48, 42 | 31, 40, 32 |
| the shared tag's busiest home, ms a second: calm | 250 | 253, 318, 245 | 267, 260, 216 |
| in a move | 350 | 292, 462, 303 | 344, 335, 279 |
| in a return | 350 | 731, 789, 557 | 656, 936, 646 |
| one depot's links are late: p99 at the others, ms | 100 | 29, 509, 466 | 428, 8, 16 |
| they are narrow: the same | 100 | 17, 24, 14 | **660**, 14, 19 |
| and failed, % | 0.01 | 0, 0, 0 | **0.092**, 0, 0 |

Only the mix's latency has ranges that do not overlap. The failures with narrow links are not traced.
