# Figures on the way to 0.3.0

These runs are of candidates for 0.3.0, before the changes in `compression.md`, `steering-bbr.md` and `slowing-writers.md`. Each line lost 1% of its
packets, with a queue of 100 ms. "0.3.0" below means the candidate.

## Six cells

    scripts/lossy_drill.py vsat --data 130MB
    scripts/lossy_drill.py lte --data 800MB

Six field cells return to six core cells, under 4,000 requests a second. Release builds of 0.2.0 and of a candidate for 0.3.0 ran in turn,
three times each, under the drill of 0.3.0 (`--cells` chooses the cells' program). Both links and a
[light return](figures-before-0.6.0.md#a-few-changes-among-many-keys) ran side by side on 32 cores. No run had a wrong answer or a refusal.

| link | floor | aim | release | merge time | over the floor | bytes over the floor's |
| --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s, 600 ms | 30.6 to 30.8 s | 36.7 s | 0.3.0 | 37.7, 38.8, 38.0 s, **all missed** | 1.23 to 1.27 | 0.92 to 0.93 |
| | | | 0.2.0 | 41.5, 38.6, 39.6 s, all missed | 1.26 to 1.35 | 0.89 |
| 14 Mbit/s, 70 ms | 25.4 s | 30.9 s | 0.3.0 | 30.2, 31.1, 29.2 s, **one missed** | 1.15 to 1.22 | 0.94 to 0.99 |
| | | | 0.2.0 | 26.6, 26.4, 26.1 s | 1.03 to 1.05 | 0.92 to 0.93 |

At 2 Mbit/s the releases' times overlap. At 14 Mbit/s **0.3.0 is about 15% slower**, and the cause is not known. Every key had been read at
every replica 1 to 2 s later on the first link, and 7 to 9 s later on the second. Neither release ran at 50 Mbit/s in this comparison.

Each p99 below is in milliseconds, as the range of the three runs: first calm, then merging. Bystanders here are the core cells,
reading the tags of the cells that went dark.

| link | release | bystanders' reads | field reads | core writes | stale reads | the last stale read, after |
| --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s | 0.3.0 | 6 to 7; 8 to 10 | 4 to 5; 6 | 10 to 12; 18 to 23 | 2.9 to 3.1% | 37.5, 38.0, 37.0 s |
| | 0.2.0 | 606 to 1,564; 9,536 to 9,667 | 6 to 649; 9,085 to 9,552 | 23 to 27; 12 to 20 | 0.6% | 3.6, 16.9, 6.1 s |
| 14 Mbit/s | 0.3.0 | 6; 7 to 9 | 4 to 5; 5 to 6 | 7 to 9; 10 to 12 | 1.3 to 1.4% | 27.7, 28.7, 27.9 s |
| | 0.2.0 | 6 to 8; 867 to 948 | 5 to 75; 1,263 to 1,402 | 8; 8 to 9 | 0.05% | 0.4, 0.3, 0.4 s |

A stale read lacks a write from the blackout. 0.3.0 gives more of them, and until the merge ends, because a read
[answers at once](../docs/reading-ahead.md#what-a-read-shows) for nearly the first minute of a return. 0.2.0 made reads wait for their keys.

## Sixty cells

30 core cells have a 4-core machine each, with `--memory 4GiB`. 60 field cells run four to a 4-core machine, and the drill has one of its own.
Each row is one run, after 71 splits and 387 moves; 0.3.0 is a release build of commit `efe8bc9`. Single machines can differ in speed by
a factor of two. In the runs at 2 and 14 Mbit/s and in the light run of 0.3.0, three pairs of core cells shared a machine.

    scripts/lossy_host.py serve LINK HOST FOLDER...     # on each machine with field cells
    cellmesh drill --core 30 --field 60 --rate 20000 --link-mbit MBIT --round-trip TIME --data SIZE --hosts HOSTS \
        --cap 'scripts/lossy_host.py restore HOST...' --cut 'scripts/lossy_host.py cut HOST...' \
        --restart COMMAND --restore 'sleep 10; scripts/lossy_host.py restore HOST...'

| link | `--data` | floor | aim | 0.3.0 | over the floor | bytes over the floor's | 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s, 600 ms | 1.3 GB | 30.6 s | 36.7 s | 43.6 s, **missed** | 1.42 | 1.00 | 43.5 s |
| 14 Mbit/s, 70 ms | 9 GB | 28.6 s | 34.5 s | 51.0 s, **missed** | 1.78 | 1.03 | about 60 s † |
| 50 Mbit/s, 50 ms | 16 GB | 14.1 s | 18.6 s | 54.0 s, **missed** | 3.8 | 1.04 | about 72 s † |
| 2 Mbit/s, `--shape light --held 100000` | 12 MB | 0.6 s | | 8.0 s | | 1.92 | 9.1 s ‡ |

† Until the last line fell quiet; the drill was stopped before its checks. ‡ Stopped before its last check. The other runs passed, with no
wrong answer. An earlier build of 0.3.0 took [over 120 s](spreading-the-storm.md) at 50 Mbit/s.

| link | p99 in ms, calm and merging: bystanders' reads | bystanders' writes | field reads | refused | stale reads |
| --- | --- | --- | --- | --- | --- |
| 2 Mbit/s | 26, 27 | 19, 26 | 21, 23 | 0 | 4.2% |
| 2 Mbit/s, 0.2.0 | 122, 21,840 | 148, 6,197 | 93, 9,699 | 0 | 1.0% |
| 14 Mbit/s | 40, 83 | 36, **699** | 22, 31 | 0 | 2.2% |
| 50 Mbit/s | 32, 79 | 26, **3,400** | 16, 50 | **5,115** | 2.0% |
| light | 31, 44 | 30, 57 | 29, 34 | 0 | 9.5% |

![The share of keys merged against time, in multiples of the floor](sixty-cells.svg)

- At 2 Mbit/s the lines take about 12 s to fill.
- At 14 Mbit/s, 59 lines were quiet after 41 s. The last got about 1 Mbit/s for its first 20 s, for a reason that is not known.
- At 50 Mbit/s, [processors set the time](../docs/performance/scale.md). Writes at core cells then wait for seconds, and some are refused with `BEHIND`.
  The floor is under the 30 s that it should have, because the drill's checks take too long with more data.

`scripts/plot_merge.py` draws the plot from the drill's `--json` output.

## Six cells again

Commit `b8f150c` had the new rule for compression and the cap on evidence. It ran in turn with 0.2.0, as in `docs/performance.md`.

| link | floor | `b8f150c` | 0.2.0 |
| --- | --- | --- | --- |
| 2 Mbit/s | 30.6 to 30.8 s | 36.8, 39.6, 37.9 s | 41.0, 39.3, 40.4 s |
| 14 Mbit/s | 30.4 s | 34.5, 34.2, 36.0 s | 32.4, 31.3, 31.0 s |
| light, 1 million held | 0.4 s | 4.1, 4.8, 4.5 s | 9.8, 8.1, 8.9 s; one run had a wrong answer |

At 14 Mbit/s the bytes were now within 2% of 0.2.0's, and a later commit took 31.5 s in one run by itself. At 50 Mbit/s one run on a busy machine took
27.6 s for a floor of 17.6: uploads stood still for seconds, probably while the homes' one shared disk caught up.

## The long shape

At 400 kbit/s, commit `fcc2e56` took 696, 696 and 695 s for a floor of 691. It had 0, 16 and 11 stale reads after the first minute, and refused 5,602, 3,543
and 4,496 of some 180,000 reads. `link-liveness.md` and `room-for-fetches.md` have what was changed for those.
