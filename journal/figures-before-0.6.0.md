# Figures from before 0.6.0

[The manual](../docs/performance.md) gives only figures of the present release. These are of 0.2.0 to 0.5.1, or of builds on the way to 0.6.0 on a busy machine.
They are kept because other entries and the changelog rest on them, and because some have not been measured since. Unless one says otherwise, a figure that names no build is of 0.3.0 or such a build.

## What the fixes cost

Release builds of 0.3.0 and 0.5.1 ran in turn, three times each, on 32 idle cores.
These drills have no packet loss. No run had a wrong answer, and no drill a refusal.

    cellmesh drill --data 300MB
    cellmesh drill --shape light --field 2 --held 1000000
    cellmesh up --core 1 --field 0 --threads 4 & cellmesh bench --tests set,incr,hset --duration 8s

| figure | 0.3.0 | 0.5.1 |
| --- | --- | --- |
| heavy merge, with a floor of 8.6 s | 9.0, 8.8, 8.9 s | 9.1, 8.9, 9.0 s |
| its p99 of bystanders' reads | 7, 7, 7 ms | **144, 121, 136 ms** |
| its p99 of field reads | 5, 4, 5 ms | 5, 6, 4 ms |
| its p99 of writes at the core, before the merge | 3.6, 3.4, 3.7 ms | **5.3, 6.6, 6.0 ms** |
| light merge | 0.5, 0.5, 0.5 s | 0.5, 0.5, 0.5 s |
| its p99 of bystanders' reads | 5, 5, 9 ms | **68, 30, 103 ms** |
| durable `SET`, in thousands a second | 175, 165, 170 | **132, 134, 143** |
| `INCR` | 162, 158, 175 | **138, 124, 143** |
| `HSET` | 140, 136, 142 | **120, 112, 126** |

Its last fixes came after these runs. In three more of each kind they left these rates and forwarded requests within their noise, and took the p99 of field reads from 4.4–5.6 to 6.8–7.2 ms.
That build also had two changes that were then undone.

In single runs on a busy machine, a `SET` on the cluster port took 1.6 ms for 0.6, and `INCR` under a deadline and `EXPIRE` ran at a half and a quarter of their old rates.

All other figures on these pages are of 0.3.0 or earlier, unless they say otherwise.

## Six cells

    scripts/lossy_drill.py vsat --data 130MB
    scripts/lossy_drill.py lte --data 960MB
    scripts/lossy_drill.py vsat --shape light --field 2 --held 1000000 --rate 1000

Six field cells return to six core cells, under 4,000 requests a second. In the light shape there are two, with a million keys each. The three
drills ran side by side on 32 cores. Release builds of 0.2.0 and 0.3.0 ran in turn, three times each (`--cells` chooses the cells' program), and 0.1.0's
baseline in an earlier series of the same kind. None of these runs had a wrong answer or a refusal.

| return | floor | aim | 0.3.0 | 0.2.0 | 0.1.0's baseline |
| --- | --- | --- | --- | --- | --- |
| heavy, 2 Mbit/s, 600 ms | 30.7 s | 36.7 s | **39.1, 39.0**, 36.5 s | 38.9, 41.5, 40.2 s | 57.5, 57.5, 59.2 s |
| heavy, 14 Mbit/s, 70 ms | 30.4 s | 36.4 s | 34.7, 33.4, 33.0 s | 31.2, 31.4, 32.8 s | 39.5, 39.3, 41.0 s |
| light, 2 Mbit/s, 600 ms | 0.4 s | 8 s | 4.6, 5.1, 4.6 s | 11.6, 9.6, 8.0 s | cannot be checked |

Two runs at 2 Mbit/s missed the aim. At 14 Mbit/s **0.3.0 is about 6% slower than 0.2.0**. Its heavy runs carried 0.90 to 0.96 times the floor's bytes.

Each p99 below is in milliseconds, as the range of the three heavy runs: first calm, then merging. Bystanders here are the core cells,
reading the tags of the cells that went dark.

| link | release | bystanders' reads | field reads | core writes | stale reads | the last stale read, after |
| --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s | 0.3.0 | 5 to 21; 8 to 17 | 4 to 5; 6 to 9 | 9 to 39; 12 to 24 | 3.2 to 3.3% | 36 to 38 s |
| | 0.2.0 | 6 to 1,494; 9,527 to 10,756 | 4 to 1,655; 9,454 to 9,519 | 8 to 25; 13 to 31 | 0.6% | 12 to 19 s |
| 14 Mbit/s | 0.3.0 | 8; 11 to 19 | 5 to 6; 6 to 8 | 9 to 10; 13 to 27 | 1.4% | 31 to 33 s |
| | 0.2.0 | 8 to 48; 865 to 936 | 5 to 76; 1,260 to 1,420 | 9 to 11; 12 to 18 | 0.04% | 0.4 s |

A stale read lacks a write from the blackout. 0.3.0 gives more of them, and until the merge ends, because a read
answers at once for nearly the first minute of a return. 0.2.0 made reads wait for their keys.

## A long backlog

    scripts/lossy_drill.py bgan --core 3 --field 2 --shape long --rate 500

Two field cells return over 400 kbit/s and 800 ms. The floor is 690 to 700 s. These builds had no link-time optimisation, and three drills shared a machine.
0.3.0 ran apart from the others, and its runs with the short queue lack the last few fixes.

| release | merge time | stale reads after 60 s | refused, of 175,000 to 235,000 reads |
| --- | --- | --- | --- |
| 0.3.0 | 665, 666, **924** s | 0, 0, 0 | 1,153, 954, 2,103 |
| 0.3.0, with `--queue 1` | 661, 663, 664 s | 0, 0, 0 | 875, 932, 868 |
| 0.2.0 | 674, 674, 681 s | 44, 39, 31 | 0 |
| 0.1.0's baseline | 896, 882, 884 s | 5,771, 4,378, 4,454 | 0 |

After the first minute, reads' p99 is about 2.6 s, when a read is refused. 0.2.0's is 9 s. On so thin a line a cell's connections crowd each other
out, and links break and come back once or twice a minute, or more with the short queue.

`scripts/plot_merge.py` plots a merge from the drill's `--json` output.

## Other kinds of merge

Unless it says otherwise, each figure here is from one run on a
busy 32-core machine, without link-time optimisation and without packet loss.

### A few changes among many keys

    cargo build --release -p cellmesh -p cellmesh-scale
    target/release/cellmesh-scale homecoming --held 3000000 --changed 1000

A ship and the core each change that many keys while apart, half by removal. The slot moves and every cell restarts. The time runs from the
ship's start until both ends show every change, at 2 Mbit/s and 600 ms. Release builds ran in turn, three times each:

| 3 million keys, 1,000 changed at each end | time | bytes each way | CPU time at the ship |
| --- | --- | --- | --- |
| 0.3.0 | 2.82, 2.83, 2.82 s | 13 to 15 kB | 0.2 s |
| 0.2.0 | 26.7, 26.7, 26.2 s | 67 to 71 kB | 6.8 to 7.3 s |

Other sizes ran once each, on 0.3.0:

| held | changed at each end | time | bytes each way |
| --- | --- | --- | --- |
| 200,000 keys | 1,000 | 2.8 s | 13 kB |
| 20 million | 100,000 | 11.6 s | 0.9 MB |
| a set of 5 million, with `--members` | 100 | 2.8 s | 4 kB |
| 4 million | 400,000, past the journal's budget | 39 s | 7 MB |
| 100 million, with `--home`: a second home was down, and has an uncapped link | 1.35 million, at one end | **23 s**, for an aim of 5 | 25 MB |

    python3 scripts/lossy_return.py vsat --held 20000000

This is the same return with 1% of real packets lost, timed from when the link is up. It ran on a busy 8-core virtual machine.

| held | 1,000 changed at each end |
| --- | --- |
| 200,000 keys | 1.9, 2.1, 3.1 s |
| 20 million | 2.5, 2.6, 1.8 s |
| 4 million, changed under 0.2.0 and upgraded in the dark (`--upgrade-from`, `--rest 30`) | 8.7 s |

### Other keys beside a merging document

    target/release/cellmesh-scale bystanders

Three cells, with one thread each, merge 100,000 dark edits each of one document, which a client keeps counting. In four runs on an idle 8-core virtual
machine, no read of another key took over 26 ms, and no write over 43 ms.

### Reads behind a long backlog

    cargo build --release -p cellmesh -p cellmesh-drill --bins --example long_backlog
    scripts/lossy_drill.py vsat --core 3 --field 2 --lit 1 --driver target/release/examples/long_backlog \
        --duration 110s --backlog 4min --share 0.2

A ship returns with values of 5 kB. A depot, and a camp behind a line like the ship's, read random keys, which takes up to a fifth of the line.
Each line loses 1% of its packets. No read after 60 s was stale. Four runs shared 8 virtual cores, two of them at 2 Mbit/s.
Each pair is the depot's figure and then the camp's.

| | 14 Mbit/s, 70 ms | 2 Mbit/s, 600 ms | 400 kbit/s, 800 ms | aim |
| --- | --- | --- | --- | --- |
| a key that is being read is right after | 0.9, 1.1 s | 4.3, 5.6 s | 7.3, **11.2 s** | 10 s |
| unchanged keys' p99 when calm | 3.7, 3.9 ms | 3.5, 3.5 ms | 2.7, 2.5 ms | |
| the same in the first 60 s, and no higher later | 2.9, 3.4 ms | 3.4, 3.2 ms | 3.6, 3.3 ms | twice calm |
| changed keys' p99 in the first 60 s (they wait from 54 s on) | **135, 268 ms** | **2.2 s or more** | **2.6 s** | twice calm |
| the share of changed keys' later reads that wait | 41, 48% | 64, 69% | 73, 74% | |
| the p90 of those | 179, 301 ms | **1.5 to 1.9, 2.6 s** | **2.6, 2.6 s** | 2 round trips and 100 ms a link |
| their p99 | 278, 441 ms | 2.6, 2.6 s | 2.6, 2.6 s | |
| reads that got `BEHIND`, for each 100 of those | 0, 0 | 3 to 5, 26 to 37 | 21, 82 | |
| the share of its line that the ship uses meanwhile | 95% | 92 to 94% | 90% | |

A read is refused after 2.6 s. Slowing the merge by another tenth would meet the aim at 2 Mbit/s.

### A region in a long merge

    cellmesh storm --core 3 --regions 1 --dark 1 --returns long:vsat --long 220s --keys 100000 --rate 2400 --hot 250 \
      --threads 1 --memory 1GiB --no-outage --no-moves --steps storm …

Six ships return at 2 Mbit/s and 600 ms, and each goes on taking 100 requests a second. In one run of a build with less optimisation, all on three cores, they merged in 233 to 247 s for a floor of 233.
No request was refused and no read was stale. The end of the first minute did not show in the p99, which was set by the shortage of processors.

### Small keys behind a long backlog

    target/release/cellmesh-scale long-merge --seconds 420

A ship returns at 2 Mbit/s and 600 ms with seven minutes of bulk, among which lie 2,000 counters that it has changed and goes on changing. Three depots and a camp each read 25 random counters a second.
These are single runs of a build with less optimisation, on four cores of a very busy machine. No read after 60 s was stale.

| | p99 when calm | p99 in each 30 s after the first minute | reads that waited for a key |
| --- | --- | --- | --- |
| with small keys fetched ahead of their reads | 4.0 ms | 2.2 to 5.2 ms | 1 of about 43,000 |
| without, and with ten minutes of bulk | 4.0 ms | 350 to 2,100 ms | 4,801 of about 64,000 |

In the first row's first two periods the p99 was 118 and 16 ms, though at most one read waited for a key. That was not traced.

With `--seconds 400 --job 200000`, a job at a depot reads and rewrites 200,000 small keys of the backlog that have a tag of their own. It took 51 s and got 56 refusals, and the other readers' p99 was 1 s or so until the merge ended.
Where such keys lie among the bulk, reads are refused once the cell's room for them is full.

### Without a cap

A ship returns over loopback to a slot's homes, or the slot moves, while a client uses other keys. The scripts are not in the repository.
Cells run with `--memory 256MiB`. The machine had 3 to 7 runnable threads for each processor and shared its disk, so rates vary twofold between runs and CPU times are high. One value in 7 to 100 is checked afterwards.
CPU time is that of all cells together, unless it says otherwise.

| | rate | aim | CPU time | aim | clients' p99 |
| --- | --- | --- | --- | --- | --- |
| a return of 1 GB of documents to three homes | 140 to 261 MB/s | 400 | 22 to 25 s a GB, 7 of them at each home | 12 | 10 to 14 ms |
| the same, from a cold page cache | 133 MB/s | 300 | 31 s a GB | | 27 ms |
| 3.5 GB to one home, on 4 cores | 267 MB/s | | 4.9 s a GB at the home, 3.9 at the ship | | 10 ms |
| a return with a mix of types | 56 MB/s | 120 | 73 s a GB, 21 of them at a home | 45 | 33 ms |
| a return with one edit in each document | 70,000 and 192,000 a second | 150,000 | 10 µs each at a home | | 11 ms in the later run |
| eight returns with counters to one home of 4 GiB | 307,000 to 791,000 a second | 1.5 million | 4 to 5 µs each at the home | | 17 to 107 ms |
| a move of 500 MB of documents, on 4 cores | 513 MB/s | 800 | 5.0 s a GB | 6 | 12 ms |
| the same, from a cold page cache | 310 and 408 MB/s | 500 | 6.3 s a GB | 6 | 13 and 20 ms |
| a move of a million counters, on 4 cores | 516,000 a second | | 2.9 µs each | | 12 ms |

On an idle machine, earlier release builds returned documents at 323 MB/s, and moved them at 950. Only the aim for such a move is surely met.
A home writes 0.7 bytes to disk for each byte of new documents, since it stows them, and 1.8 for the mix.

A return of 1.5 GB of documents was cut three times, by killing the ship, then all homes, then one. Its quarters took 2.8, 2.5, 4.9 and 3.3 s with the restarts, and every value was right.
The restarted homes peaked at 224 to 256 MiB. No backlog of over 3.5 GB has been timed.

Over loopback on an 8-core virtual machine, 300 MB merge in 1.7 s as values of 200 kB, and in 1.5 s as values of 2 MB.

## Links

### One link under packet loss

One link between two cells, with no store behind it. It runs between two network namespaces at an MTU of 1,500,
with 1% loss each way, a bottleneck buffer of two round trips, and BBR. The script needs root.

    cargo build --release -p cellmesh -p cellmesh-net --bins --examples
    scripts/lossy_link.py

Ranges are over two runs of 80 to 110 s, on a busy 32-core AMD EPYC virtual machine, without link-time optimisation. Ten
small requests a second go beside the bulk data, which flows one way.

| link | bulk payload, share of the cap | request alone, p50 / p99 | request beside bulk, p50 / p99 | idle, IP bytes a day | in use after a silent cut, worst of 10 |
| --- | --- | --- | --- | --- | --- |
| 50 Mbit/s, 50 ms | 95% | 51 / 204 ms | 65 / 211 ms | 5.3 MB | 0.5 s |
| 14 Mbit/s, 70 ms | 95% | 71 / 244 ms | 79 / 261 ms | 5.7 MB | 0.5 s |
| 2 Mbit/s, 600 ms | 94 to 95% | 0.6 / 1.6 s | 0.8 / 2.9 s | 4.7 MB | 2.4 s |
| 400 kbit/s, 800 ms | 92 to 94% | 0.8 / 1.9 s | 3.7 / 7.5 s | 4.8 MB | 3.7 s |

A single figure is that of the worse run. The cuts last from 1.5 to 30 s. Loss alone never ended a link. Once, at
400 kbit/s, it held a request long enough to mark the link as stalled. Headers and repairs leave at most 95.5% for payload.

### A counter with 200 writers (0.2.0)

    cellmesh-scale --core 3 --field 200 --hosts HOSTS hot-counter --per-cell 100 --periods 16 --start TIME --only-host HOST

Run this on each machine that has field cells. 200 of them, on five 8-core virtual machines, added to one counter 20,000 times a second, with 1%
packet loss. In one run each, all had the exact total 0.91 s after the load at a round trip of 60 ms. At 600 ms that took 2.5 s, which
**misses the aim of 2 s**. No field link carried over 37 kbit/s.

A link carries each writer's latest total, so its bytes follow the number of writers rather than the rate.

## Serving clients

Each server has 4 cores of an AMD EPYC virtual machine and syncs before every reply. Valkey 9.1 runs with `appendfsync always`.
Runs on one such machine differ by up to a third, and two machines by a factor of two.

### Sustained writes

    PYTHONPATH=examples python3 scripts/bench_serving.py peers

Each server has its default settings, stays up for all rows, and has taken a minute of load first. `valkey-benchmark` drives it with 256 connections
and 100,000 keys or members. Rates are thousands a second, the median of three runs. Valkey's is the better of one and four IO threads.

| command | unpipelined: cell, Valkey | 16 deep: cell, Valkey |
| --- | --- | --- |
| `SET` 256 B | 161, 75 | 566, 257 |
| `SET` 4 KB | 57, 40 | 47, 49 |
| `INCR` | 99, 101 | 839, 525 |
| `HSET` 256 B, one key | 104, 73 | 174, 223 |
| `SADD`, one key | 114, 245 | 367, 913 |
| `ZADD`, one key | 132, 60 | 178, 152 |
| `GET` | 226, 220 | 1,142, 890 |

The writes' geometric mean is **1.15 times Valkey's, which misses the aim of 2**, and five rows are under 1. One key uses one core at a time. `SADD` here
adds members that are already there. Valkey saves nothing for that, but a cell must, since an add wins over a concurrent removal.

In place of `peers`, `json` compares documents with Kvrocks, `cores` compares core counts, and `forwarded` measures keys that
the cell does not hold. Cluster clients has figures for forwarding.

### Failover

When a home is killed, p99 over that minute stays within three times calm. So it does when a home loses power, if the others have all that it had
shown. If they do not, as is usual under load, requests for those ranges wait 2.6 s longer for it to come back, and some get `BEHIND`. A process that hangs,
or a link through a TCP proxy, costs another 0.6 s. The figures below are of 0.3.0, which did not have the wait of 2.6 s.

    cargo build --release --bins --example steady_load
    sudo python3 scripts/bench_failover.py power kill pause --calm 20

| the fifth core cell | calm p99 | p99 over the minute | requests over 50 ms | errors among 480,000 requests |
| --- | --- | --- | --- | --- |
| loses power, two runs | 3.8, 7.3 ms | 5.2, 4.7 ms | 0.29, 0.11% | 12, 14 |
| is killed | 5.7 ms | 5.5 ms | none | 0 |
| is stopped with `SIGSTOP` | 7.7 ms | 236 ms | 1.4% | 10 |

Four core cells take 2,000 requests a second each, four reads to a write, on 16 connections. That is far below a depot's peak. All five share
a virtual machine with 8 cores, and were built without link-time optimisation. Latency counts from when a request was due.

## Cluster clients

A request that goes straight to a home takes 14 to 55% of the processor time of one that goes to any cell, and the cluster answers 1.8 to 8 times as many.

The load is `valkey-benchmark -t get|set|incr -P 1|16 -d 256` on 200,000 keys, after a minute of writes. *Any cell* is one such process at
each `client` port, and *direct* is one with `--cluster`. Each figure is the median of three runs of 6 s, in turn, on AMD EPYC virtual machines with a build
without link-time optimisation. Processor time is that of all cells, so it includes keeping three copies. The balancer is off.

**7 cells, each on a one-core machine**, with 224 connections from an eighth. 57% of the requests to any cell are forwarded. The
cells were at most 60% busy, so the machines' network and disks limit these rates.

| command | thousands a second: any cell, direct | µs for each: any cell, direct |
| --- | --- | --- |
| `GET` | 18, 73 | 80, 16 |
| `GET`, 16 deep | 79, 663 | 20, 3.1 |
| `SET` | 8.6, 16 | 317, 175 |
| `SET`, 16 deep | 19, 91 | 160, 41 |
| `INCR`, 16 deep | 17, 113 | 187, 32 |

**15 cells on five cores of one machine**, with `--threads 1 --memory 1GiB` and 240 connections. 80% are forwarded. The cores were full, except in
the direct run of unpipelined `GET`.

| command | thousands a second: any cell, direct | µs for each: any cell, direct |
| --- | --- | --- |
| `GET` | 67, 175 | 74, 20 |
| `GET`, 16 deep | 258, 1,740 | 19, 2.6 |
| `SET` | 8.8, 39 | 483, 119 |
| `SET`, 16 deep | 37, 155 | 129, 32 |
| `INCR`, 16 deep | 31, 193 | 159, 26 |

`valkey-benchmark` sends each pipeline to one cell. A library splits a pipeline of mixed keys among the cells, so expect it to gain less than the
pipelined rows show.

The direct figures for writes leave out the wait for a second home. With three cells on one busy machine, in one run each of `redis-benchmark --cluster -d 256`,
it took the median `SET` from 0.6 to 1.6 ms, and 48 unpipelined connections from 24,000 to 12,000 a second. Pipelines of 16 were no slower.

## The cost of commands

Timings are from AMD EPYC virtual machines, with 4 cores for the cell.

### Growth

No command and no merge should take much more than ten times as long on ten times the data. This runs every data command at two
sizes, on values that two cells have edited apart, and fails if one takes 35 times as long:

    cargo build --release && cargo run --release -p cellmesh-scale --example growth

### Beside Valkey (0.2.0)

    PYTHONPATH=examples python3 scripts/bench_commands.py

This times 57 commands on small and large values, in bursts of one second. On held keys the geometric mean was 1.34 times Valkey's
rate; sustained writes are slower. On large values, `SETRANGE`, `COPY` and the `…STORE` commands
reached only 0.16 to 0.40, because a cell logs their whole result.

### Documents (0.2.0)

    cargo run --release -p cellmesh-types --example documents

On a 5 KB document in memory, `JSON.SET $` takes 7.4 µs of CPU time, and reading or setting a member 1.0 to 1.2 µs, as the best of 50 batches. After 30,000 edits
those take up to twice as long, an append 17 µs, and reading an array's 5,000th element 202 µs.

### Five million members (0.2.0)

    cargo build --release --bins --examples
    PYTHONPATH=examples python3 scripts/bench_collections.py --seconds 3 --repeats 1

Unpipelined, a command on one member costs 0.9 to 1.4 times as much in a key of 5 million members as in one of 1,000. Pipelined 16
deep it costs 2.7 to 5.0 times as much, which mostly misses the aim of 3. Counts, scans, ranks, `EXPIRE` and `DEL` take under 50 ms,
even just after a restart.

These cases read the whole key, which takes seconds for millions of members, and keep it locked meanwhile:

- the first `SPOP` or other random pick since the key was loaded, and a scan whose cursor the cell has forgotten;
- `DEL`, or the first `EXPIRE` after a restart, when over a sixteenth of the members hold increments;
- the first use of such a key after it expires;
- the first count or rank of a key that 0.1.0 stored or that was salvaged.

## The cost of storage

The journals take 2.4% of a store of 100 million small keys. Against a build without them, they cost about 10% of the
CPU time of `SADD` to a set of 1.5 million, and nothing measurable for pipelined `SET`.

**The sections below were measured on 0.2.0.** Unless one says otherwise, a cell had `--memory 1GiB` and 4 cores of an AMD EPYC virtual machine,
whose disk syncs in under a millisecond.

### Memory

    PYTHONPATH=examples python3 scripts/bench_storage.py memory --seconds 8

Under 256 connections that write as fast as they can, a cell stays within budgets of 64 MiB to 1 GiB. The exception is three overloaded homes
with 64 MiB each, which reached 91 MiB.

### Restarts and removals

    PYTHONPATH=examples python3 scripts/bench_storage.py restart
    PYTHONPATH=examples python3 scripts/bench_storage.py space

Killed under full load with 12 to 14 GiB stored, a cell served again after 0.4 to 1.7 s. A store of 975 MiB shrank to under 1 MiB
within 15 s of the removal of all its keys. Smaller removals free their space as compaction reaches them.

### 100 million keys

    PYTHONPATH=examples python3 scripts/bench_keys.py

With values of 16 bytes, 100 million keys take 4,880 MiB. Against 1 million keys, the median `GET` takes 0.10 ms instead of 0.08, a split
20 ms instead of 18, and 287,000 new keys are stored a second instead of 629,000. Each is the worse of two runs.

### Data ten times the memory

    cellmesh bench --tests mix --preload 6700MiB --rate 37500 --duration 600s --start-at TIME

Three homes, each on its own machine with this load, had a p99 of 3.0 to 4.1 ms on two machines. On the third, which was slower and
short of CPU, two runs gave 17 and 165 ms. The aim is 10 ms.

### Metadata

    PYTHONPATH=examples python3 scripts/measure_metadata.py --duration 30s
    cargo test --release -p cellmesh --test cells 280_writers -- --ignored --nocapture
    cellmesh-scale --core 4 --field 5 churn

| what | metadata, as `MESH KEYINFO` counts it |
| --- | --- |
| 1 GB of the relief mix, with a cell dark | 1.25% of the data (aim 2%) |
| its documents | 0.7% |
| its sets, ranked lists and graphs | 91 to 163% |
| a counter while 280 cells add to it | 7,866 B |
| that counter after collection | 40 B |

Restarts leave metadata that is never collected, about 23 B each. After 1,000 of them and 1,000 splits and moves, a field cell needed 120 kB
to link to its four homes, up from 9 kB, and a write that was waited for took 2.1 times the CPU.

### An idle cell

    scripts/idle_cost.sh target/release/cellmesh

In a cluster of five, a cell took 35 to 38 MB of memory, 2 MB of disk and under 0.1% of a core. The program's code is 28 MB of that
memory, and cells on one machine share it. Where Linux maps the code in huge pages, about 14 MB more of it counts as resident.

## The fault suite

### The latest runs

These are of 0.5.1, without link-time optimisation, on 32 cores that other work overloaded. A run ends with the first round that breaks a promise.
None lost a write. The refusals were faults-1, and the consumer that differed is the known issue faults-2.

| `cellmesh faults` with | rounds | result |
| --- | --- | --- |
| `--duration 5m --seed 1` | 1 | **a consumer of changes differed on 6 keys** |
| `--duration 5m --core 4 --copies 2 --horizon 2s --seed 2` | 9 | passed |
| those two and seed 51009, for 150 s, shortly before the last changes | 4, 4 and 6 | passed |
| seed 6348, likewise | 3 | **held keys had 76 refusals** |

Before its fixes of doubts between cells, six of ten runs were stopped by refusals:

| `cellmesh faults` with | rounds | result |
| --- | --- | --- |
| seeds 1, 6348 and 51009 | 4 each | **3, 3 and 53 held keys had a request refused** |
| `--core 4 --copies 2 --horizon 2s --seed 2` | 2 | **so had 32** |
| seed 2935, with the options below | 7 | **so had 9** |
| seed 58001, likewise | 6 | **a request was refused during moves** |
| seeds 58005, 58003, 58007 and 7115, likewise but at the default rate | 6, 1, 2 and 4 | passed; the drain of 58003 took nearly 4 minutes |

Three more runs were made to trace the refusals: seed 1 failed again, and seed 2 passed twice in 150 s. 0.5.0 failed in one of four runs.

### The runs of 0.3.0

Twelve of sixteen runs kept every promise. Two gave a wrong answer, and two could not finish: see the known failures.
The fourteen that reported checked 2.5 million saved writes. None of those was lost, and no replicas stayed apart.

Each run had a virtual machine with 8 AMD EPYC cores for its cells, relay and load. The program was built without link-time
optimisation. Testing says what a run checks.

| `cellmesh faults` with | rounds | faults and map changes | saved writes | checked reads | result |
| --- | --- | --- | --- | --- | --- |
| seeds 1, 53001 and 54006 | 16 | 305 | 417,438 | 459,218 | all passed |
| `--seed 6348` | 2 | 40 | 45,988 | 55,008 | **consumers of changes differed on 4 keys** |
| `--duration 10m --seed 51009` | | | | | **a drain did not end** |
| `--core 4 --copies 2 --horizon 2s`, seeds 2 and 79 | 11 | 208 | 264,481 | 295,122 | both passed |
| the same with `--duration 9m --seed 52007` | 15 | 302 | 528,943 | 442,076 | passed |
| `--only move,split,hold,drain --seed 58001` | 7 | 112 | 173,399 | 200,154 | passed |
| `--only dead-home,dark-restore,longer-lives,move,split --seed 58005` | 2 | 17 | 49,644 | 58,644 | **one read counted an increment twice** |
| `--only removal --seed 58003` | | | | | **a connection was closed** |
| `--only long-backlog --seed 58007` | 2 | 2 | 214,100 | 174,160 | passed |
| `--only long-backlog,move,split`, seeds 29372 and 56003 | 4 | 290 | 290,570 | 266,343 | both passed |
| `--only backlog,split,move,hold,drain --rate 8000 --seed 7115` | 4 | 60 | 151,225 | 157,452 | passed |
| `--round 5s --duration 6m --only kill,isolate,partition,wipe,old-disk,strand,move,courier,pause,hold,retire --seed 2935` | 24 | 215 | 334,483 | 363,314 | passed |

The slowest reply took 3.0 s. In the runs that passed, replicas agreed within 12 s of the last write.

### Power loss

3 core and 2 field cells shared one such machine, with its disk capped at 1,500 operations a second. The suite loaded
them from another at `--rate 12000` for 100 s, and their machine lost power three times. Every promise held for 193,750 saved writes and
233,346 reads.

### Known failures

See the known issues. The journal has the causes and fixes of
0.3.0's wrong answers that could be traced.

## Queries, in a quick build

From `scripts/bench_queries.py`, with the `quick` build, and all cells and their client on two processors of a busy machine. Each document is in two indexes of five fields in all.

| six cells of 256 MiB, `latency 3000000`, one run | 300,000 documents | 3 million |
| --- | --- | --- |
| a query with 20 hits: p50, p99 | 4.2, 6.9 ms | 4.9, 10.1 ms |
| the first 20 of 100,000 hits of a tag, by a sortable field | 27, 53 ms | 31, 49 ms |
| the same for a range of numbers | 28, 54 ms | 27, 56 ms |

At the larger size each cell has about 650 MB on disk, which the system still had cached. Ten million documents are not measured. A query's time follows the hits
of its narrowest condition, since it counts them all.

| processor time with those indexes, against none | ratio |
| --- | --- |
| the relief mix, flat out (`mix 25`) | about 1.1 by a profile; four noisy pairs of runs gave 0.9 to 1.3 |
| a fast merge of documents of 5 KB (`merge 60000`) | 1.9, in one pair of runs |

A cell builds new indexes at about 25,000 small documents a second, and rests half of the time.

## Queues, in a quick build

A large key still costs more, since it has a stored index and the store must compact it. One run of `scripts/bench_queues.py 10000000`, with the `quick` build and its client on two busy processors:

| key | processor time for a command | `RPUSH`, `LPOP`, `XADD`, `XREADGROUP`, `XACK` in thousands a second |
| --- | --- | --- |
| ten elements, in an empty store | 15 µs | 57, 54, 51, 37, 49 |
| ten million, just written | 83 µs, half of it compaction | 21, 42, 22, 10, 47 |
| about ten, beside those | 38 µs | 53, 50, 47, 27, 40 |

On the same two processors, a release build ran the first four at about three quarters of the rate of Valkey 9.1 with `appendfsync always` (`valkey-benchmark -c 50 -P 16`, three runs, from 0.6 to 1.3).
