# Large clusters on 0.3.0

These are the manual's figures from before forwarding, replication and reading ahead were rebuilt. Each is one run on virtual machines with 8 processors, 2 ms apart and capped at 1 Gbit/s. Latencies are in milliseconds.

## 280 cells

40 core cells ran two to a machine, and 240 field cells on 60 processors in all. The core stored 800 million keys, about 2 GB a cell with `--memory 2GiB`.
Only the balancer moved slots. The code is commit `874e445`.

    cellmesh storm --keys 800000000 --rate 250000 --long 560s --memory 2GiB --field-memory 256MiB --no-moves …

| when | answered a second | core p99 | linked field cells' p99 | refused in 10 s |
| --- | --- | --- | --- | --- |
| calm | 270,000, with the hot counter | 103 to 114 | 13 to 21 | 0 to 40 |
| 60 cells dark | 257,000 | 65 to 130 | 17 to 47 | 0 to 6 |
| the first 10 s of the merge | 266,000 | 561 | 375 | 301 |
| the next 40 s, with a core cell's failure | 235,000 to 266,000 | 2,800 to 6,500 | 230 to 2,300 | 11,000 to 16,000 |
| after 6 minutes | 208,000 | 152,000 | 11,000 | 726,000 |

The refusals began to climb 50 s after the return, when reads start to wait for a backlog. Field machines were then 98% busy, and core machines 50 to 93%. Some backlogs
on 2 Mbit/s did not shrink at all. Switching the balancer off changed nothing, and the cause is not traced.

The run was stopped 8 minutes into the merge. No read that was checked under load was wrong or stale, but **the final check of every key did not run**, and no merge times were reported.

A far lighter run of the same commit and cells did end, and passed its checks of 11 million reads and 9.5 million copies of keys. It had 25 machines, with two or three core cells to one.
The hot counter kept its 20,000 increments a second.

    cellmesh storm --keys 4000000 --rate 80000 --held 100000 --long 35s --threads 2 --no-moves --steps calm,storm …

| backlog | floor | merge time (median) | cells within 1.25 × floor + 8 s |
| --- | --- | --- | --- |
| heavy, 14 Mbit/s | 33 s | 33 to 79 s (42) | 15 of 24 |
| light, 50 Mbit/s | under 0.1 s | 0.9 to 2.1 s (1.1) | 18 of 18 |
| heavy, 2 Mbit/s | 38 to 39 s | 43 to 61 s (45) | 16 of 18 |

The core's p99 was 17 in the calm, and 2,300 to 2,700 in the merge. 38,087 requests were refused, most of them 50 to 80 s after the return.

## A quarter of the size

10 core cells have a machine each, and 60 field cells share five. They take 375,000 requests a second. The data fits in memory.

    cellmesh storm --scale 0.25 --keys 3000000 --held 100000 --long 40s --steps calm,storm,audit …

On commit `874e445` this passed: nothing was lost, doubled or stale, in 25 million reads and 6.7 million copies of keys. 18 cells returned after 22 splits and 132 moves, and a core cell
failed. All met the aim of 1.25 × floor + 8 s. The backlogs on 2 Mbit/s were far short of ten minutes.

| six cells each | floor | merge time |
| --- | --- | --- |
| heavy, 14 Mbit/s | 35 s | 35.7 to 38.1 s |
| light, 50 Mbit/s | 0.1 s | 2.0 to 2.9 s |
| heavy, 2 Mbit/s | 44 s | 49.9 to 53.5 s |

| bystanders' p99 | aim | core | core, on the dark cells' tags | linked field cells |
| --- | --- | --- | --- | --- |
| calm | 12 at the core, 10 in the field | 34, **missed** | 20, **missed** | 6.3 |
| while slots move | twice that | 392, **missed** | 209, **missed** | 8.0 |
| merging | twice that | 553, **missed** | 95, **missed** | 35, **missed** |

32,215 requests were refused: 7,785 in the merge, 14,955 in the first 10 s of load when a link between homes broke, and the rest outside the measured periods.

The next rows are from another run, of commit `378bb49` with `--keys 10000000 --steps calm,most,join --period 6s`.

| | aim | forwarded | straight to the homes |
| --- | --- | --- | --- |
| core p99 at the peak | 12, or 10 if direct | 81, **missed** | 40, **missed** |
| field p99 at the peak | 10 | 3.2 | 3.0 |
| at twice the peak | all answered, at that p99 | 96% answered, p99 3,600, **missed** | 90%, p99 3,300, **missed** |
| core p99 while an 11th cell joins | 2 × calm | 2,300, after 303 just before, **missed** | |

## More core cells

Each has a machine, and there are no field cells. The commit is `378bb49`, and each figure covers 5 s. The aim is that each of 40 cells takes within 20% of what each of 5 does.

    cellmesh storm --core 20 --regions 0 --keys 20000000 --rate 560000 --steps most --period 5s …

| core cells | the most a second for each: forwarded | direct | p99 at 56,000 for each: forwarded | direct |
| --- | --- | --- | --- | --- |
| 5 | 81,000 | 81,000 | 47 | 24 |
| 20 | 58,000, 29% less: **missed** | 63,000, 22% less: **missed** | 137 | 153 |

## Sixty heavy backlogs

60 cells returned over 50 Mbit/s to 30 core cells with two processors each, under 20,000 requests a second. The floor was 9.3 s, and the last cell had merged after 40 s in
both of two runs, so the aim is **missed**. Processors set the time. That was with a prototype of the balancer's [spreading of dark cells' tags](balancing-merges.md).

## Not measured on 0.3.0

- 40 core cells with a machine each, and a 41st that joins them.
- Sixty cells over links that lose packets, on the final code.
- A hot spot, and 1,000 cells: `cellmesh-scale hot-spot` and `size`. [The journal](figures-of-0.2.0.md#large-clusters-and-the-balancer) has 0.2.0's results.
