# Figures of 0.6.0 and 0.7.0

The manual gave these until [0.8.0 was timed](figures-of-0.8.0.md).

## Method

Unless a page says otherwise, release builds of 0.5.1 and 0.6.0 ran in turn, three times each, on an AMD EPYC virtual machine with 32 cores and one disk.
Up to four benchmarks ran side by side on separate cores. They shared that disk, which raises their p99. A table gives every run or their range, and **bold marks a missed aim**.
Each section names the commit of 0.6.0 that it timed. The Python scripts need redis-py, and those named `lossy_` need root.

## 0.7.0 beside 0.6.0

The two ran in turn, with the machine to themselves. 0.7.0 is commit `e92242f0`. The rates are those of `redis-benchmark -r 1000000000` at one depot of `cellmesh up`, in samples of 2 to 8 s.

| | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| `SET` a second, 1 client | 1,541, 1,595, 1,504 | 1,991, 1,862, 2,159 |
| the same, 50 clients | 34,702, 38,180, 39,088 | 21,866, 22,239, 22,342 |
| `SET NX` a second, 1 client | 64, 73, 72 | 52, 44, 38 |
| the same, 50 clients | 3,747, 5,066, 5,181 | 4,627, 4,596, 5,986 |
| `cellmesh drill`: its merge, in s | 1.7, 1.8, 1.6 | 1.9, 1.8, 1.8 |
| its p99 of calm writes at the core, in ms | 5.1, 6.6, 6.0 | 5.4, 5.2, 4.9 |
| a storm: refusals among 21 to 25 million requests | 159,335, 8,607, 9,712 | 2,230, 8,647, 15,415 |
| its merges over 1.1 × floor + 5 s, of 18 | 4, 0, 3 | 6, 5, 4 |

The [storm](../docs/storm.md) had 6 core and 24 field cells at 150,000 requests a second, and every run passed its check of every key. The host withheld processors most in the first run of 0.7.0.
The rows for `SET` with 50 clients and for refusals show no steady difference: 0.6.0 took more writes, and refused far more, in [earlier runs](storms-beside-0.6.0.md).

## Returns over thin links

    scripts/lossy_drill.py vsat --core 3 --field 1 --data 195MB --rate 200
    scripts/lossy_drill.py vsat --data 130MB
    scripts/lossy_drill.py lte --data 960MB
    scripts/lossy_drill.py vsat --shape light --field 2 --held 1000000 --rate 1000

Each ship has a line of its own, which loses 1% of its packets each way. In the dark, slots are split and moved and every cell restarts. The first drill had 3 cores, the third 10, and the others 6.
The commit is `26640722`, and the [baseline](baseline.md) is the first that passed a drill.

| return | floor | aim | 0.6.0 | 0.5.1 | baseline |
| --- | --- | --- | --- | --- | --- |
| one ship, 2 Mbit/s, 600 ms | 129 s | 110 s | 96, 95, 96 s | 119, 117, 118 s | not run |
| six ships, 2 Mbit/s, 600 ms | 31 s | 37 s | 33, 34, **39** s | 43, 47, 41 s | 63, 57, 60 s |
| six ships, 14 Mbit/s, 70 ms | 30 s | 36 s | 33, 33, 34 s | 41, 38, 44 s | 39, 41, 45 s |
| two ships with a million keys each and few changes, 2 Mbit/s | 0.4 s | 8 s | 4.4, 4.8, 4.6 s | 4.3, 5.0, 4.7 s | not run |

The later commit `55e932de` repeated the second row in 35, 36 and 34 s, and the third in 34, 33 and 35 s.
No run had a refusal. The only wrong answers were two in one run of the baseline.

| 0.6.0, and 0.5.1 in brackets | link bytes ÷ the floor's | p99 of depots' reads of the ships' keys, in ms | checked reads that lacked a dark write |
| --- | --- | --- | --- |
| one ship, 2 Mbit/s | 0.66 (0.83) | 3–4 (622–630) | 0.7–0.9% |
| six ships, 2 Mbit/s | 0.75–0.81 (0.97–0.99) | 16–38 (47–73) | 2.9–3.2% |
| six ships, 14 Mbit/s | 0.92–0.96 (0.98–1.01) | 21–49 (92–135) | 1.4–1.5% |

A read may lack a dark write only in the first minute of a return, when it [answers at once](../docs/reading-ahead.md#what-a-read-shows).

## A few changes among many keys

    scripts/lossy_return.py vsat --held 200000

A ship and the core each change 1,000 of 200,000 keys while apart. On the same commit and the 2 Mbit/s line, both showed every change 1.6, 1.6 and 2.2 s after the link was up.
With `--held 2000000`, on two cores of a busy machine, that took 1.7, 2.1 and 2.8 s.

## Merges and moves without a cap

A ship writes many times its memory while dark, every cell restarts, and the ship returns over loopback to three homes. In a move, a slot goes from one of three homes to a fourth.
All cells share 8 cores, and each has `--memory 256MiB`. The counters go from eight ships to one home, which has 5 cores and 4 GiB.

The commit is `26640722`, with the [usual method](#method), and 0.5.1's range is in brackets. The scripts are not in the repository; `scripts/bench_cold_return.py` is the nearest thing.
Every value was then checked at every home that gained it. None was wrong, and no request failed.

| | rate | aim | CPU seconds a GB, in all cells | aim |
| --- | --- | --- | --- | --- |
| return of 2 GB of 5 kB documents | **267, 283, 242** MB/s (104–114) | 400 | **21, 20, 22** (58–62) | 12 |
| the same, from a cold disk | **269, 235, 230** MB/s (28–31) | 300 | 20, 23, 22 (92–102) | |
| return of 520 MB of mixed types | **103, 84, 89** MB/s (31–34) | 120 | **62, 71, 70** (182–198) | 45 |
| return of an edit to each of 200,000 documents | 159, 160, **145** thousand a second (27–33) | 150 | | |
| return of 4 million counters | **1.33, 1.27, 1.13** million a second (0.34–0.42) | 1.5 | | |
| move of 2 GB of documents | **703, 676, 490** MB/s (177–194) | 800 | 5.7, 6.0, **6.2** (23–26) | 6 |
| the same, from a cold disk | **497**, 503, **451** MB/s (31–33) | 500 | **6.8, 7.2, 7.6** (49–54) | 6 |

*Cold* means that the stores are kept out of the page cache. Cells with 256 MiB peaked at 227.
The later commit `55e932de` returned the documents at 247, 284 and 262 MB/s, and moved them at 536, 678 and 495.

### Clients meanwhile

Each home gets 100 requests a second of each kind. These are their p99 in milliseconds, and the aim is 20.

| during | reads and writes of other keys | requests in the range that merges or moves |
| --- | --- | --- |
| return of documents | 4 (5–6) | 8, 8, 12 (49–195) |
| the same, cold | 3–4 (2) | 9, 10, 12 (6–7) |
| return of mixed types | 5–8 (6–7) | 16, **104, 27** (319–439) |
| return of edits | **24**, 18, **26** (5–7) | **29, 26, 33** (10–138) |
| return of counters | 4–5 (3–5) | **56, 30, 66** (5–243) |
| move | | 3, 4, 3 (5–11) |
| the same, cold | | 19, 17, 16 (3–4) |

## One cell beside Valkey

    python3 scripts/bench_serving.py peers --seconds 2 --warm-up-seconds 20 --repeats 1

Each server has 4 cores and the disk to itself, and syncs before every reply. Valkey 9.1 runs with `appendfsync always`, and the better of one and four IO threads.
`valkey-benchmark` drives them with 256 connections and 100,000 keys or members. Rates are thousands a second, and the ratio is of the medians.

| command | pipeline | 0.6.0 | 0.5.1 | Valkey | 0.6.0 ÷ Valkey |
| --- | --- | --- | --- | --- | --- |
| `SET` 256 B | 1 | 80, 80, 79 | 90, 122, 102 | 94, 98, 104 | 0.82 |
| `SET` 4 KB | 1 | 49, 50, 44 | 54, 69, 56 | 45, 42, 50 | 1.09 |
| `INCR` | 1 | 78, 85, 90 | 85, 114, 114 | 102, 72, 75 | 1.13 |
| `HSET` 256 B, one key | 1 | 58, 69, 54 | 81, 99, 81 | 92, 91, 89 | 0.64 |
| `SADD`, one key | 1 | 78, 79, 79 | 95, 122, 109 | 195, 200, 197 | 0.40 |
| `ZADD`, one key | 1 | 78, 81, 79 | 100, 138, 120 | 90, 87, 84 | 0.91 |
| `GET` | 1 | 187, 190, 192 | 240, 266, 255 | 194, 188, 195 | 0.98 |
| `SET` 256 B | 16 | 450, 479, 455 | 504, 736, 597 | 234, 323, 329 | 1.41 |
| `SET` 4 KB | 16 | 56, 57, 50 | 79, 87, 92 | 56, 71, 71 | 0.79 |
| `INCR` | 16 | 616, 692, 762 | 559, 956, 754 | 508, 555, 584 | 1.25 |
| `HSET` 256 B, one key | 16 | 191, 369, 191 | 187, 214, 163 | 325, 313, 284 | 0.61 |
| `SADD`, one key | 16 | 243, 286, 283 | 192, 251, 223 | 928, 914, 1203 | 0.30 |
| `ZADD`, one key | 16 | 332, 366, 410 | 298, 395, 317 | 209, 230, 158 | 1.75 |
| `GET` | 16 | 1186, 1353, 1268 | 1508, 1581, 1686 | 876, 896, 1028 | 1.42 |

The writes' geometric mean is **0.78 times Valkey's with no pipeline, for an aim of 1, and 0.88 times when 16 deep, for an aim of 2**. With no pipeline a lone cell is a quarter slower than in 0.5.1.
On another such machine, with no peer beside it, the later commit `55e932de` wrote about a quarter slower again: 58, 63 and 64 in the first row. Whether the machine or the code caused that is not known.
`SADD` here adds members that are already there. Valkey saves nothing for that, but a cell must, since an add wins over a concurrent removal.

## The relief mix in a cluster

Six core cells on 7 cores keep three copies and take 60,000 requests a second, half of which they forward. CPU time is that of all cells together. No request was refused or answered wrongly.
This script is not in the repository; `scripts/bench_cluster.py mix --cores 7 --rate 60000` is the nearest thing.

| | 0.6.0 | 0.5.1 | aim |
| --- | --- | --- | --- |
| µs of CPU for a request | **87, 88, 90** | 90, 96, 95 | 45 |
| p99, in ms | **14, 11, 14** | 73, 39, 49 | 10 |
| µs when the cells run flat out on 4 cores | **29, 28, 33** | 47, 46, 41 | 20 |
| µs with 64 slots for each cell, in place of 4 | 84, 83, 88 | 92, 93, 90 | 1.1 times the first row |
| p99 with those, in ms | **85, 153, 73** | 98, 84, 77 | 10 |
