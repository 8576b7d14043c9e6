# The figures of 0.2.0

These are the performance pages as they stood before 0.3.0, nearly whole. They keep the past runs, the comparisons between commits and
the misses, which the manual leaves out. Reading ahead, forwarding, sweeps and receipts have been replaced since, so their figures say
nothing of today's code. [The manual](../docs/performance.md) has the figures that still hold.

## The main job

The main figure is merge time over the floor that the links set. Testing defines both. The aim is at most
1.25 × floor + 5 s, and 1.2 × the floor's bytes. A merge can carry fewer bytes than the floor, since slow links are compressed
harder than its zstd level 3.

On this page every field cell has a line of its own, with 1% packet loss each way, an MTU of 1,500 and 100 ms of queue. Slots are
split and moved in the dark, and the relief mix runs during the merge. Link bytes are TCP payload, without fetches. Machines are
AMD EPYC virtual machines.

### Six cells, against earlier commits

    scripts/lossy_drill.py vsat --data 130MB
    scripts/lossy_drill.py lte --data 750MB
    scripts/lossy_drill.py orbit --data 2400MB --serve '--threads 2 --memory 1GiB'

Old and new ran in turn, three times each, without link-time optimisation. The new is commit `fb8293d`, and the old `5761d63`. All
three links ran side by side on 32 cores, so the cells often waited for a processor.

| link | floor | aim | merge time | over the floor | old merge time | bytes over the floor's, new and old |
| --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s, 600 ms | 43.5 s | 59.4 s | 52.0, 53.3, 55.7 s | 1.20 to 1.28 | 59.8, 59.8, 61.2 s | 0.91 to 0.93, 1.02 to 1.03 |
| 14 Mbit/s, 70 ms | 34.0 s | 47.5 s | 38.9, 37.7, 38.3 s | 1.11 to 1.14 | 41.0, 38.2, 38.8 s | 0.97 to 0.98, 0.96 to 0.98 |
| 50 Mbit/s, 50 ms | 30.3 s | 42.9 s | 49.2, 49.1, 49.0 s, **missed** | 1.62 | 49.2, 44.8, 46.9 s | 1.03, 1.01 to 1.02 |

With the 32 cores to itself, the third link meets its aim: 33.7 and 34.7 s for commit `9503059`, in turn with 34.4 and 33.5 s for
the old. Core writes' p99 was 11 to 12 ms, and 14 to 17. A third run of each gave no result: it was ended after 130 s, and
the others took 128 to 130 s in all.

In the table's runs, every key had been read at every replica 2 to 3 s later on the first link, 15 to 21 s later on the second, and 27 to 35 s later on the third.

| link | core writes' p99: calm, merging, old merging | field reads' p99 while merging, new and old | reads that lacked a dark write, new and old |
| --- | --- | --- | --- |
| 2 Mbit/s | 9 to 15, 29 to 75, 35 to 80 ms | 9.1 to 9.3 s, 9.7 s | 1.5 to 1.6%, 2.4 to 3.1% |
| 14 Mbit/s | 5 to 6, 47 to 102, 28 to 43 ms | 1.4 to 1.5 s, 1.2 to 1.5 s | 0.1%, 0.2 to 0.3% |
| 50 Mbit/s | 4 to 6, 73 to 107, 70 to 125 ms | 0.8 to 1.2 s, 0.8 to 1.2 s | up to 0.1%, 0.1% |

Reads at a returning cell wait because they read ahead. With `MESH READS LOCAL` they never wait, and are
stale until the merge brings their key.

Earlier commits had more room, and have not been run like that since. At 50 Mbit/s they used all of their 8 cores.

| commit | machine | 2 Mbit/s | 14 Mbit/s | 50 Mbit/s |
| --- | --- | --- | --- | --- |
| the [baseline](baseline.md), and 0.1.0 at 50 Mbit/s | 32 cores for the first two links, 8 for the third | 79.7, 76.7, 91.0 s | 45.2, 47.0, 44.8 s | 41.5, 40.1, 46.2 s |
| `5349cb8`, in turn with those | the same | 49.4, 52.3, 51.5 s | 35.5, 35.4, 34.8 s | 37.8, 40.1, 38.2 s |
| `b529caf`, without link-time optimisation | 8 cores for each link | 49.7, 50.2, 52.5 s | 37.1, 37.3, 37.0 s | 44.0, 43.5, 43.3 s, **missed** |
| `b529caf`, as released | the same | | | 42.6, 42.3, 39.4 s |

### Sixty cells

30 core cells have a 4-core machine each, with `--memory 4GiB`. 60 field cells run four to a 4-core machine, and the drill has one of
its own. Each row is one run of commit `dacdb77`, after 71 splits and 387 moves.

    scripts/lossy_host.py serve LINK HOST FOLDER...     # on each machine with field cells
    cellmesh drill --core 30 --field 60 --rate 20000 --link-mbit MBIT --data SIZE --hosts HOSTS \
        --cut 'scripts/lossy_host.py cut HOST...' --restore 'sleep 10; scripts/lossy_host.py restore HOST...'

| link | `--data` | floor | aim | merge time | earlier commits | bytes over the floor's | core writes' p99, calm and merging | field reads' p99 | stale reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s | 1.3 GB | 42.9 s | 58.6 s | 54.1 s | 59.7 s | 0.90 | 14, 10 ms | 9.7 s | 40,000 of 215,000; earlier 28,000 of 239,000 |
| 14 Mbit/s † | 7.5 GB | 34.3 s | 47.9 s | | about 40.5 s | 0.96 | 7, 10 ms | 1.5 s | 2 of 401,000 |
| 50 Mbit/s ‡ | 24 GB | 30.4 s | 43.0 s | 63.5 s, **missed** | 73.8 s | | | | 77 |

The earlier runs had three field cells to a machine, and that at 50 Mbit/s had no link-time optimisation.

† This row and its curve are of an earlier commit. Its drill failed on one edge, whose two writers' clocks were 110 ms apart; the drill
did not yet measure clocks. All replicas agreed on the edge, and had the expected value as a conflict. With 12 core cells it passed in 47.6 s.

‡ Every key written in the dark was found right at every replica. The run was then stopped, before the drill's last check and its report,
so the floor is the earlier run's.

- At 600 ms, the lines are full about 6 s after they return, and the slowest of 60 cells sets the time.
- At 50 Mbit/s, 40 lines were quiet within the aim, and none began again. The others had their homes among nine machines with no
  idle time. The drill's moves leave the homes unevenly loaded, and on those machines the virtual network and the host took over two fifths of
  the processors.

`scripts/plot_merge.py` draws the plot from the drill's `--json` output.

## Merging a backlog

Testing defines merge time and the floor, and syncing says how a merge works. Every answer
was checked. Unless a section says otherwise, all cells and the load shared one 8-core AMD EPYC virtual machine under Linux
7.3, and a range spans three to five runs.

### On capped links

The relief mix, with splits and moves in the dark and load during the merge. The drill's relay caps and delays the links, but
loses no packets; the main figures are with loss. The aim is 1.25 × floor + 5 s, and 1.2 × the floor's bytes.

| `cellmesh drill` with | merge | floor | aim | link bytes ÷ floor's |
| --- | --- | --- | --- | --- |
| no options; the whole run takes 12 s | 3.3 s | 1.3 s | 6.7 s | 1.03 to 1.04 |
| the same under `taskset -c 0,1`; 15 s | 2.7 to 3.1 s | 1.3 s | 6.7 s | 1.05 |
| `--field 6 --data 130MB --link-mbit 2 --round-trip 600ms`, one run | 48.6 s | 43.4 s | 59.3 s | 0.86 |
| `--field 6 --data 750MB --link-mbit 14 --round-trip 70ms`, one run | 33.5 s | 34.0 s | 47.5 s | 0.95 |
| `--field 6 --data 2400MB --link-mbit 50 --memory 1GiB`, one run | 33.2 s | 30.3 s | 42.9 s | 1.01 |

#### A link that drops every 10 s

The third and fourth rows with `--reads local`, with and without `--flap 10s`. The aim is at most 10% sent twice. The runs at
2 Mbit/s had no link-time optimisation, and shared 32 overloaded cores with other work, which makes cells compress less.

| link | merge, flapping and not | link bytes ÷ floor's, flapping and not | more bytes |
| --- | --- | --- | --- |
| 14 Mbit/s | 36.5 s, 33.1 s | 0.97, 0.95 | 3% |
| 2 Mbit/s | 70.5 s, 45.5 s | 1.03, 0.93 | 11%, missed |
| the same, with twice as much other work | 77.2 s, 47.6 s | 1.10, 0.95 | 16%, missed |

At 600 ms, each cut loses what is in flight, and the next link needs about 3 s to fill the line. It also compresses less at first,
so not all of the extra bytes are sent twice.

### When the CPU is short

These merges need all 8 cores, or more. 0.1.0 ran under the same drill.

| `cellmesh drill --core 8` with | merge | 0.1.0 | floor | aim | link bytes ÷ floor's |
| --- | --- | --- | --- | --- | --- |
| `--field 60 --data 1200MB --link-mbit 2 --round-trip 600ms --keys 300` | 48.5 to 53.8 s | 53.2 to 58.1 s | 38.8 s | 53.5 s, missed once | 1.08 |
| `--field 24 --data 2GB` | 37.2 to 41.9 s | 39.5 to 42.4 s | 22.7 s | 33.4 s, missed | 1.04 to 1.08 |
| the same with `--memory 1GiB` | 29.4 to 33.3 s | | 22.7 s | 33.4 s | 1.03 |

### Small items only

    cellmesh drill --data 150MB --link-mbit 2 --round-trip 600ms --rate 1000 --small-items --keys 200000 --reads local

This takes 1.90 to 1.94 times the floor's bytes, and 13.2 to 13.5 s against a floor of 3.4 s, so both aims are missed. The
floor is 3 bytes an item, and leaves out the item's dot, which takes 2.5 when keys are written in random order.

### Clients during the merge

p99 in milliseconds. The aim is twice calm. It is met while the machine has time to spare, missed narrowly by writes at 600
Mbit/s, and by far when the machine has no idle time.

| | calm | core writes | core reads | field writes | core writes in 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| `cellmesh drill --data 300MB` | 2.1 to 2.7 | 3.8 to 4.5 | 3.0 to 3.8 | 2.9 to 3.7 | 3.7 to 5.4 |
| one depot on 4 cores takes 300 Mbit/s | 1.9 to 2.3 | 2.2 to 3.1 | 1.9 to 2.0 | | |
| the same, 600 Mbit/s | 1.8 to 2.3 | 4.7 to 5.4 | 1.8 to 2.1 | | 5.8 to 6.9 |
| the 24 field cells above | 2.4 to 3.0 | 77 to 145 | 77 to 144 | 34 to 62 | 164 to 277 |
| the 60 field cells above | 2.6 to 6.9 | 164 to 347 | 164 to 364 | 79 to 165 | 423 to 686 |
| `taskset -c 0,1 cellmesh drill` | 2.7 to 4.9 | 207 to 303 | 202 to 304 | 99 to 143 | 188 to 229 |

The depot is the case `clients` below, and then `clients --link-mbit 100 --count 70000`. Reads at a returning cell may wait for a
fetch. With `--reads local`, in the run of small items, their p99 went from 2.1 to at most 3.0.

### With no cap

One field cell merges into one core cell over loopback, each on 4 cores with `--memory 1GiB` and no history.

    PYTHONPATH=examples python3 scripts/bench_merge.py CASE

| CASE | result | peak MiB, core and field |
| --- | --- | --- |
| `documents`: 1 GB of 5 KB documents | 352 to 515 MB/s, and 236 to 275 on a slower machine | 504 and 94 |
| `documents --count 2000000 --varied-bytes 200 --alone`: 10 GB that compress well; one run | 592 MB/s, with 17 to 22% of the bytes in each fifth of the time | 372 and 223 |
| the same with `--count 8000000`: 40 GB; one run | 563 MB/s, with 19 to 21% in each fifth | 513 and 230 |
| `small`: 5 million strings of 9 bytes | 954,000 to 962,000 a second | 346 and 222 |
| the same, after 0.1% of them changed or were removed | 103 kB on the link, or 0.02 bytes a key, in 2.1 s | 225 and 207 |

In the same six runs, documents merged at 2.5 to 3.8 times the rate of Valkey 9.1's full copy (aim 2), and at 8 to 14 times that
of CouchDB 3.3's replication of 50,000 of them (aim 15, missed).

In the case `storm`, 60 cells return to one depot at 14 Mbit/s each, with backlogs both ways. The depot peaks at 797 to 859 MiB
of its 1 GiB.

### A replicated write

The case `writes` sends 15,000 a second. It compares the microseconds of CPU for each at a second home, and at a cell with no
links that takes them from clients. The aim is at most half.

| | from a client | replicated | ratio |
| --- | --- | --- | --- |
| `SET`, 256 B | 48 to 54 | 8.6 to 10.1 | 0.16 to 0.19 |
| `INCR` | 48 to 50 | 9.4 to 12.7 | 0.20 to 0.26 |
| `SADD` | 44 to 55 | 12.3 to 16.1 | 0.24 to 0.29 |
| `JSON.SET`, 5 KB | 79 to 94 | 35 to 40 | 0.43 to 0.45 |

At this rate a client's write has a wake-up and a sync nearly to itself. Pipelined writes cost far less, and were not compared.

## Reading ahead

Reading ahead says how it works, and testing defines the drill's figures. Unless it says otherwise, each
run had an 8-core AMD EPYC virtual machine to itself, and is of commit 2d7c678 or earlier. Every answer is checked. Ranges are of
three runs.

The aims: answers right within 10 s; reads that need no fetch at twice their calm p99; those that do at three round trips
and 100 ms; and a merge within 1.25 × floor + 5 s.

### Behind an hour's backlog

    cargo run --release -p cellmesh-drill --example long_backlog -- target/release/cellmesh --duration 90s

A ship returns with 240,000 values of 5 KB, and has changed or removed 2,000 of 20,000 shared keys. A depot and a camp each
read 100 unchanged keys a second, and between them pending keys worth half the link. Ship and camp are behind 2 Mbit/s and
600 ms, so the camp's fetches cross two such links.

| | at the depot | at the camp |
| --- | --- | --- |
| answer time, with the dialling of the link | 4.0 to 4.1 s | 4.3 to 4.4 s |
| `stale_reads` | 0 | 0 |
| p99, calm | 2.1 to 2.9 ms | 2.2 to 2.6 ms |
| unchanged keys in the first 30 s, p99 | 0.87 s, missed | 1.6 to 1.8 s, missed |
| unchanged keys after that, p50 | 1.0 to 1.5 ms | 1.2 to 1.6 ms |
| the same, p99 | 1.6 to 2.2 ms | 0.9 to 1.3 s, missed |
| pending keys, p99 (aim 1.9 s) | 0.87 to 0.91 s | 1.8 to 2.5 s, missed |

Until its filter is complete, a cell fetches unchanged keys too. That takes the depot under 30 s. The camp's follows the
depot's, and takes longer. The ship's fetch lane carried 8.0 of its 21.7 MB.

With `--duration 60s --value-bytes 500 --backlog 10min --lose-ship`, the ship is lost after about 10,000 keys were fetched
(one run). They reach the camp within 30 s. Writes to their range then have a p99 under 3 ms, and cost its link 0.3 kB/s.

### In the drill

    cellmesh drill --core 6 --field 6 --link-mbit 14 --data 700MB
    cellmesh drill --core 6 --field 6 --link-mbit 2 --round-trip 600ms --data 130MB
    scripts/lossy_drill.py vsat --data 130MB

| | 14 Mbit/s, 50 ms | 2 Mbit/s, 600 ms | the same with 1% loss, one run |
| --- | --- | --- | --- |
| merge time, and its aim | 31.6 to 32.4 s, 44.7 s | 46.7 to 48.9 s, 59.3 s | 51.6 s, 59.4 s |
| the same with `--reads local`, one run | 32.2 s | 49.5 s | |
| fetches and filters, of the link bytes | 0.9% | 3.1 to 3.2% | 3.1 MB |
| field reads that started a fetch | 10 to 12% | 11 to 12% | 19% |
| field reads, p50 | 1.0 to 1.2 ms | 1.2 to 1.4 ms | 1.4 s |
| field reads, p99, and the aim for a fetch | 0.82 to 0.83 s, 0.25 s: missed | 2.4 to 4.6 s, 1.9 s: missed | 9.7 s, 1.9 s: missed |
| `stale_reads`, and all field reads | 0 to 1 of 26,000 | 0 to 756 of 38,000 | 1,278 of 42,000 |
| the last read that lacked a dark write | 0.4 to 0.6 s | 7.0 to 8.6 s | 22.9 s |
| field writes, p99 calm and merging | 2.4 to 2.5 ms, 4.8 to 6.9 ms | 2.4 to 2.5 ms, 3.9 to 5.7 ms | |

- Nearly every shared key that the drill reads is pending, and a fetch goes from one field cell through a home to five
  others. It waits in the queue that frames keep on each link, and for the slowest answer.
- The drill cannot tell which reads needed no fetch. With `--reads local` field read p99 is 5.0 and 2.8 ms, against 2.2 ms calm.
- At 600 ms, field cells take several seconds to link up and find their homes. They are dark until then.
- With loss, a stalled link keeps all 32 of a cell's reading connections waiting, so reads of other keys queue behind them.

#### With large keys and walks read ahead

The same commands with `--data 350MB` at 14 Mbit/s and `80MB` at 2, on a shared 32-core machine with a load of 30 to 140. Each cell
gives commit 2d7c678 and then 7d17021 or later, both without link-time optimisation.

| | 14 Mbit/s, 50 ms | 2 Mbit/s, 600 ms | the same with 1% loss |
| --- | --- | --- | --- |
| merge time | 15.8 to 17.4 s; 15.5 to 17.3 s | 34.9 to 36.4 s; 32.0 to 32.7 s | 38.9 to 45.4 s; 35.2 to 35.9 s |
| field reads, p99: all missed | 0.83 to 1.06 s; 0.82 to 0.92 s | 2.6 to 4.4 s; 2.7 to 4.0 s | 9.7 s; 9.3 to 9.4 s |
| `stale_reads` | 0; 0 | 320 to 756; 439 to 692 | 1,144 to 1,804; 129 to 599 |
| the last read that lacked a dark write | 0.5 to 0.6 s; 0.3 to 0.5 s | 4.4 to 6.9 s; 4.3 to 5.3 s | 18.3 to 25.6 s; 12.6 to 13.9 s |

- In three more runs at 14 Mbit/s, with both drills at once, p99 was 1.2 to 1.9 s before and 1.4 to 2.0 s after.
- The later commit's two lossless columns were timed with a [pacing by rate](link-pacing.md#a-rate-as-well-as-a-window)
  that today's links lack.
- Where they were traced without loss, the stale reads at 600 ms came as the blackout cut links that still had spans pending.

### Between core cells

Three homes take the relief mix at 60,000 requests a second (`cellmesh bench --tests mix --preload 1000MiB --rate 60000`), and
one is paused for 20 s. In one run, 25,000 reads fetched their key after it woke and none was stale. Fetching ended within 10 s.

## Serving clients

Rates are thousands of requests a second. Each server is pinned to 4 cores and syncs before every reply. The load has the
other cores: 256 connections, 100,000 keys drawn with zipf 0.99, and a fresh server for each run of 3 s. A figure is the
median of three runs. Unless a section says otherwise, the machine is an 8-core AMD EPYC virtual machine, and the commit is
`747af33`. Runs on one such machine differ by up to a third, and two machines by a factor of two.

### Beside Valkey

    PYTHONPATH=examples python3 scripts/bench_serving.py peers

Valkey 9.1 with `appendfsync always`, at the better of 1 and 4 IO threads.

| command | unpipelined | Valkey | ratio | 16 deep | Valkey | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `SET` 256 B | 275 | 113 | 2.44 | 1,623 | 579 | 2.80 |
| `SET` 4 KB | 164 | 75 | 2.19 | 213 | 108 | 1.98 |
| `INCR` | 287 | 134 | 2.15 | 1,669 | 785 | 2.13 |
| `HSET` | 209 | 106 | 1.97 | 418 | 394 | 1.06 |
| `SADD` | 272 | 138 | 1.97 | 885 | 589 | 1.50 |
| `ZADD` | 256 | 110 | 2.34 | 786 | 380 | 2.07 |
| `GET` | 535 | 349 | 1.53 | 3,235 | 1,376 | 2.35 |

The goals are a geometric mean of 2 for writes with no row under 1, and for reads 1.2 unpipelined and 2 pipelined. The mean is
**2.00**, so all are met, but with no margin. One more run of each on the same machine, some commits earlier, gave a mean of
1.91, with 0.96 for pipelined `HSET` and 1.85 for pipelined `GET`. That `HSET` adds a new field each time, and is bound by writing
them to the store.

With `--client valkey-benchmark`, whose keys are even, and whose `HSET`, `SADD` and `ZADD` have one key for all clients.
`HSET` and `ZADD` are of commit `a36d62f` on the machine above, and the rest from a slower one.

| command | unpipelined | Valkey | ratio | 16 deep | Valkey | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `SET` 256 B | 142 | 53 | 2.68 | 720 | 234 | 3.08 |
| `SET` 4 KB | 63 | 29 | 2.13 | 70 | 60 | 1.17 |
| `INCR` | 188 | 83 | 2.28 | 947 | 544 | 1.74 |
| `HSET` | 219 | 93 | 2.36 | 674 | 457 | 1.47 |
| `SADD` | 155 | 73 | 2.11 | 638 | 614 | 1.04 |
| `ZADD` | 232 | 88 | 2.65 | 556 | 350 | 1.59 |
| `GET` | 236 | 246 | 0.96 | 1,547 | 832 | 1.86 |

This client does not quite confirm the goals. The mean for writes is 1.93, and `GET` on the faster machine gave 1.03 and 2.04.
On its 4 cores it sends fewer unpipelined reads than `cellmesh bench` gets answered by either server.

One key takes one core at a time. That `SADD` also adds mostly members that are there already, which Valkey does not log. A
cell must, since such an add wins over a concurrent removal.

#### On a larger machine

`peers --seconds 2 --only incr hset sadd get` on a quiet 32-core AMD EPYC virtual machine, at commit `dd97270`. The servers have
4 cores as before, and the load has 28. Brackets hold the least and the most ratio of one run.

| command | unpipelined | Valkey | ratio | 16 deep | Valkey | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `INCR` | 130 | 92 | 1.41 (1.22 to 1.45) | 907 | 530 | 1.71 (1.65 to 1.84) |
| `HSET` | 135 | 81 | 1.67 (1.41 to 1.71) | 572 | 243 | 2.35 (1.98 to 2.58) |
| `SADD` | 140 | 88 | 1.59 (1.45 to 1.62) | 710 | 407 | 1.74 (1.53 to 1.91) |
| `GET` | 211 | 148 | 1.43 (1.12 to 1.70) | 1,743 | 903 | 1.93 (1.72 to 2.29) |

Here these writes **miss the goal**, with a mean of 1.63 to 1.73. Unpipelined `GET` with `valkey-benchmark` gave 1.33 to 1.64.

### Beside Kvrocks

`json` in place of `peers`. Kvrocks 2.14 with sync on, and 5,000 documents of 5 KB. The goals are 10 for writes and 2 for reads.

| command | unpipelined | Kvrocks | ratio | 16 deep | Kvrocks | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `JSON.SET` | 157 | 4 | 42 | 225 | 4 | 63 |
| `JSON.GET` | 430 | 61 | 7.0 | 1,942 | 71 | 28 |

### More cores

`cores --cores 2 --connections 1024 --only incr get --seconds 2`, and again with `--cores 4`. The machine has 32 cores, on a
host that was busy, and the commit is `06c5dfa`. The goal is 3 times the rate on 4 times the cores. Brackets hold the least and
the most ratio of one run.

| command | depth | 2 cores | 8 cores | ratio | 4 cores | 16 cores | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `INCR` | 1 | 84 | 295 | 3.5 (2.7 to 4.9) | 157 | 324 | **2.1** (2.0 to 3.8) |
| `INCR` | 16 | 437 | 1,526 | 3.5 (2.9 to 4.6) | 922 | 2,660 | **2.9** (2.5 to 3.2) |
| `GET` | 1 | 104 | 410 | 3.9 (3.1 to 4.2) | 220 | 967 | 4.4 (4.1 to 4.6) |
| `GET` | 16 | 876 | 3,109 | 3.5 (3.4 to 4.0) | 1,632 | 6,779 | 4.2 (3.4 to 4.2) |

Writes miss it on 16 cores, where the cell keeps only 11 to 13 of them busy. On a quiet host at commit `dd97270`, `INCR` on 16
cores gave 2.2 to 2.6 times the rate on 4 unpipelined, and 3.0 to 3.5 times at depth 16.

### Forwarded

`forwarded --only incr get`: clients of a field cell that holds nothing, with cores of its own, against clients of its home.
The goal is half the local rate. The columns for 4 cores are from the runs of the last section, and those for `--cores 2` of
commit `a36d62f`.

| command | depth | 4 cores: forwarded | local | ratio | 2 cores: forwarded | local | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `INCR` | 1 | 87 | 136 | 0.64 | 108 | 147 | 0.73 |
| `INCR` | 16 | 526 | 684 | 0.77 | 588 | 792 | 0.74 |
| `GET` | 1 | 116 | 201 | 0.58 | 152 | 234 | 0.65 |
| `GET` | 16 | 858 | 1,776 | **0.48** | 935 | 1,261 | 0.74 |

One thread carries a link, so pipelined reads over one link gain little from more cores.

### When a home fails

    cargo test --release -p cellmesh --test cells measure_failover -- --ignored --nocapture

256 clients send 37,500 requests a second through a cell that forwards them all, each on 16 keys of its own, a fifth of
them writes. The busiest of three homes fails after 3 s, and the load goes on for 3 s more. These are three runs of each
fault, with all cells and clients on one machine. The goal is that other homes serve within 1 s.

| fault | longest time that a client got no answer | clients that met `UNCERTAIN` | clients that met `BEHIND` | of all requests, failed |
| --- | --- | --- | --- | --- |
| `kill -9` | 233 to 345 ms | 14 to 18% | 63, 80 and 100% | 2.4 to 5.1% |
| `SIGSTOP` | 766 ms | 20 to 24% | 0, 69 and 100% | 0.03 to 5.7% |

`BEHIND` comes only if the home took writes that it had not yet passed on. A client then gets it for each key of those
ranges that it wrote or read in that time, until the home is back or the client reconnects.

## Commands

The figures are from 8-core AMD EPYC virtual machines. The servers have 4 cores, and `valkey-benchmark` the others, with 32
connections. It has one thread, which limits reads of small values: serving.md has what the servers can do.
Each figure is the median of three runs of one second. Commands on several keys and scans are of commit `a36d62f`, and the
rest of `747af33`. The script needs Valkey 9 on the path, and redis-py.

    PYTHONPATH=examples python3 scripts/bench_commands.py

Valkey 9.1 runs with `appendfsync always` and one IO thread. Pipelines are 16 deep, but commands that read a whole large
key use 4 connections and none. *Small* is 10 members or 10 strings of 16 B, and *large* is 10,000 members or 10,000
strings of 16 KB. `M` and `N` are random members. All the load on a collection goes to one key. A forwarding cell and
its home share the 4 cores. Documents are timed in documents.md.

Over the 114 cases, the geometric mean is 1.34 × Valkey's rate for held keys, and 0.88 × for forwarded ones.
The goal is that none is under half. **4 held cases and 8 forwarded ones in the table are:**

- On large values, `SETRANGE`, `COPY` and the `…STORE` commands log the whole result, where Valkey logs only the command.
- Forwarded writes over keys in different slots each took a round trip of their own. They now share one.
- Forwarded `GET` and `MGET` of 16 KB values are just under, since each value is encrypted and decrypted on the way.

| command | small: Valkey, thousands/s | held ÷ Valkey | forwarded ÷ Valkey | large: Valkey, thousands/s | held ÷ Valkey | forwarded ÷ Valkey |
| --- | --- | --- | --- | --- | --- | --- |
| `GET v:M` | 1573 | 0.82 | 0.74 | 262 | 0.85 | 0.48 |
| `MGET v:M v:N` | 1109 | 0.84 | 0.52 | 107.9 | 0.65 | 0.49 |
| `STRLEN v:M` | 1643 | 0.76 | 0.64 | 1399 | 0.82 | 0.62 |
| `GETRANGE v:M 2 9` | 1456 | 0.77 | 0.75 | 1251 | 0.82 | 0.59 |
| `EXISTS v:M` | 1631 | 0.74 | 0.68 | 1377 | 0.92 | 0.85 |
| `TYPE v:M` | 1569 | 0.82 | 0.75 | 1370 | 0.87 | 0.65 |
| `TTL v:M` | 1522 | 0.80 | 0.68 | 1614 | 0.72 | 0.55 |
| `SET v:M DATA` | 240.2 | 2.50 | 1.77 | 26.81 | 2.52 | 2.41 |
| `SET v:M DATA EX 9999` | 254.2 | 1.99 | 1.41 | 21.97 | 2.97 | 2.49 |
| `MSET v:M DATA v:N DATA` | 264.6 | 1.01 | 0.67 | 14.85 | 2.01 | 1.96 |
| `GETSET v:M DATA` | 317 | 2.09 | 1.46 | 27.55 | 1.76 | 1.19 |
| `SETRANGE v:M 3 x` | 312.6 | 2.20 | 1.43 | 332.8 | 0.16 | 0.20 |
| `APPEND v:M x ; SET v:M DATA` | 489.1 | 2.76 | 1.50 | 61.79 | 2.03 | 1.20 |
| `DEL v:M ; SET v:M DATA` | 510.1 | 2.44 | 1.15 | 57.12 | 2.33 | 1.83 |
| `EXPIRE v:M 9999 ; PERSIST v:M` | 492.3 | 1.79 | 0.93 | 561.4 | 1.56 | 0.97 |
| `COPY v:M w:M REPLACE` | 325.4 | 1.47 | 0.17 | 189.2 | 0.39 | 0.17 |
| `INCR n:M` | 384.9 | 1.80 | 1.20 | 340.7 | 1.85 | 1.20 |
| `INCRBYFLOAT f:M 0.1` | 238.9 | 2.45 | 1.52 | 287.9 | 2.37 | 1.43 |
| `HGET h M` | 1204 | 0.86 | 0.77 | 1190 | 0.91 | 0.60 |
| `HMGET h M N` | 1050 | 0.91 | 0.75 | 1267 | 0.80 | 0.61 |
| `HEXISTS h M` | 1302 | 0.90 | 0.75 | 1009 | 0.85 | 0.64 |
| `HLEN h` | 1327 | 0.90 | 0.75 | 1239 | 0.86 | 0.65 |
| `HGETALL h` | 506.4 | 1.12 | 0.93 | 0.8312 | 0.85 | 0.56 |
| `HSCAN h 0` | 688.5 | 0.91 | 0.94 | 628.3 | 1.04 | 0.84 |
| `HRANDFIELD h` | 1212 | 0.88 | 0.67 | 836.9 | 1.33 | 0.96 |
| `HSET h M N` | 225.7 | 3.46 | 1.81 | 268.9 | 2.79 | 1.57 |
| `HINCRBY h n:M 1` | 217.9 | 3.29 | 1.66 | 249.1 | 2.78 | 1.61 |
| `HINCRBYFLOAT h f:M 0.1` | 186.2 | 3.00 | 1.74 | 240.9 | 2.23 | 1.55 |
| `HDEL h M ; HSET h M N` | 383.4 | 3.70 | 1.14 | 463.7 | 3.53 | 1.69 |
| `HSET h M N ; EXPIRE h 9999` | 396.4 | 1.56 | 0.66 | 431.5 | 1.96 | 0.99 |
| `SISMEMBER s M` | 1282 | 0.92 | 0.66 | 1196 | 0.80 | 0.58 |
| `SCARD s` | 1273 | 0.83 | 0.66 | 1384 | 0.81 | 0.75 |
| `SMEMBERS s` | 699.8 | 1.12 | 0.92 | 1.408 | 1.32 | 0.89 |
| `SSCAN s 0` | 911.7 | 1.01 | 0.89 | 887.9 | 0.85 | 0.70 |
| `SRANDMEMBER s` | 1219 | 0.85 | 0.67 | 925.4 | 1.25 | 0.91 |
| `SINTER s s2` | 559.4 | 1.36 | 0.89 | 1.108 | 1.51 | 1.03 |
| `SUNION s s2` | 447.9 | 1.43 | 1.07 | 0.507 | 2.71 | 1.91 |
| `SDIFF s s2` | 776.9 | 0.96 | 0.77 | 3.041 | 0.61 | 0.75 |
| `SREM s M ; SADD s M` | 419 | 4.22 | 1.28 | 333.1 | 3.56 | 1.30 |
| `SADD s new:M ; SPOP s` | 276.4 | 4.59 | 1.86 | 370.3 | 3.02 | 1.10 |
| `SUNIONSTORE s3 s s2` | 216.5 | 0.90 | 0.21 | 0.57 | 0.27 | 0.33 |
| `ZSCORE z M` | 1144 | 0.86 | 0.62 | 1041 | 0.96 | 0.66 |
| `ZRANK z M` | 1016 | 0.84 | 0.62 | 952.6 | 1.01 | 0.65 |
| `ZCARD z` | 1129 | 0.84 | 0.64 | 1222 | 0.85 | 0.59 |
| `ZCOUNT z M +inf` | 829 | 1.13 | 0.81 | 1078 | 0.93 | 0.73 |
| `ZRANGE z 0 9 WITHSCORES` | 721 | 0.82 | 0.73 | 740.4 | 0.82 | 0.86 |
| `ZRANGE z M +inf BYSCORE LIMIT 0 10` | 600.9 | 1.37 | 1.10 | 563.3 | 1.34 | 1.07 |
| `ZRANGE z 0 -1` | 866.1 | 0.92 | 0.83 | 1.786 | 0.97 | 0.73 |
| `ZSCAN z 0` | 675.2 | 0.96 | 0.85 | 257.1 | 2.03 | 1.90 |
| `ZINTER 2 z z2` | 355 | 1.61 | 0.88 | 0.4058 | 2.25 | 0.67 |
| `ZUNION 2 z z2` | 370 | 1.37 | 0.84 | 0.358 | 2.36 | 0.87 |
| `ZADD z N M` | 233.1 | 3.36 | 1.73 | 237.8 | 3.56 | 1.87 |
| `ZINCRBY z 1 M` | 261 | 2.79 | 1.57 | 282.7 | 2.49 | 1.29 |
| `ZINCRBY z 0.1 M` | 240.8 | 2.29 | 1.46 | 265.1 | 1.77 | 1.05 |
| `ZREM z M ; ZADD z N M` | 374.9 | 2.44 | 1.18 | 412.4 | 2.04 | 0.95 |
| `ZADD z N new:M ; ZPOPMIN z` | 370.2 | 3.02 | 1.14 | 421.3 | 2.71 | 0.94 |
| `ZUNIONSTORE z3 2 z z2` | 167.2 | 1.04 | 0.27 | 0.2961 | 0.40 | 0.66 |

### Writes over several slots

These replace the forwarded figures above. They are of commit `5127f02`, built without link-time optimisation, on a machine of 32
cores where the held ratios are lower too. Forwarding now costs little more than holding, and four of the six are still under half.

| command | small: held ÷ Valkey | forwarded ÷ Valkey | large: held ÷ Valkey | forwarded ÷ Valkey |
| --- | --- | --- | --- | --- |
| `COPY v:M w:M REPLACE` | 1.00 | 0.73 | 0.48 | 0.44 |
| `SUNIONSTORE s3 s s2` | 0.48 | 0.45 | 0.21 | 0.21 |
| `ZUNIONSTORE z3 2 z z2` | 0.44 | 0.53 | 0.27 | 0.29 |

## Document commands

The processor time of one command on a 5 KB document in memory, with no log, store or network. The fields that are read
and edited come last in the text, where they cost most to find. Nothing is kept decoded, so a key that was just loaded
from disk costs the same.

    cargo run --release -p cellmesh-types --example documents

On one core of an AMD EPYC virtual machine, the best of 50 batches. In the last column the document also has 10,000
appended elements, 10,000 added members and an increment on each of those.

| command | µs | with 30,000 edits |
| --- | --- | --- |
| `JSON.SET $`, which checks and respells the text | 7.4 | |
| `JSON.GET` of an unedited document | 0.3 | |
| `JSON.GET` with three edited fields | 2.0 | |
| `JSON.GET` with a further edit inside the array of 54 objects | 9.0 | |
| `JSON.GET $.manifest[*].count`, 54 matches | 14.9 | |
| `JSON.GET $.manifest[?(@.count>1000)].lot` | 25.4 | |
| `JSON.GET $.status` | 1.0 | 1.4 |
| `JSON.SET $.status` | 1.2 | 2.2 |
| `JSON.NUMINCRBY` | 2.0 | 3.5 |
| `JSON.ARRLEN` | | 1.4 |
| `JSON.GET $.log[-1]` | | 1.8 |
| `JSON.ARRAPPEND`, up to 10,000 times | 2.1 | 17 |
| `JSON.ARRPOP` | | 18 |
| `JSON.GET $.log[5000]` | | 202 |

Three costs of a single command grow with the edits. A new or removed part moves those after it, at under 1 ns each. An
element is found by stepping from the nearer end of its array, at 40 ns a step. And after another cell has edited the
document, the first command that needs an array's length or adds a member counts them again.

## Five million members

    cargo build --release --bins --examples
    PYTHONPATH=examples python3 scripts/bench_collections.py --seconds 3 --repeats 1

One cell with the default memory has 4 cores, and a client with one thread and 32 connections has others. The client compares
every reply with a model, and reads all members back after the writes. Members have 12 bytes and are drawn evenly, as are
values, scores and weights. The four types ran at the same time on one 32-core AMD EPYC virtual machine. The figures are of the
change in commit `cab0860`, before commits were paced and before `10e89a9` made the search of a page quicker.

Each entry is thousands of commands a second at 1,000 members and at 5 million, as the median of three runs, and how much
more one costs at 5 million. The target is 3 ×. **It is met unpipelined, and mostly missed 16 deep**, where each command waits
several times for memory with its key locked.

| command | unpipelined | 16 deep | its lowest and highest run | 16 deep without that change |
| --- | --- | --- | --- | --- |
| `SISMEMBER` | 83 → 76 (1.1 ×) | 1128 → 385 (2.9 ×) | 2.7 to 3.6 × | 1092 → 372 |
| `SADD` | 48 → 34 (1.4 ×) | 652 → 179 (**3.6 ×**) | 3.1 to 4.0 × | 537 → 163 |
| `HGET` | 92 → 71 (1.3 ×) | 1252 → 346 (**3.6 ×**) | 2.9 to 3.7 × | 1057 → 316 |
| `HSET` | 46 → 33 (1.4 ×) | 653 → 180 (**3.6 ×**) | 2.7 to 3.8 × | 522 → 153 |
| `ZSCORE` | 83 → 71 (1.2 ×) | 1124 → 342 (**3.3 ×**) | 2.9 to 4.1 × | 1097 → 403 |
| `ZRANK` | 92 → 82 (1.1 ×) | 1059 → 213 (**5.0 ×**) | 4.5 to 6.1 × | 888 → 10 |
| `ZADD` | 37 → 42 (0.9 ×) | 397 → 142 (2.8 ×) | 2.3 to 2.9 × | 400 → 69 |
| `EDGE.GET` | 86 → 72 (1.2 ×) | 1055 → 361 (2.9 ×) | 2.4 to 3.7 × | 1000 → 368 |
| `EDGE.OUT` | 90 → 66 (1.4 ×) | 654 → 243 (2.7 ×) | 2.3 to 3.7 × | 695 → 246 |
| `EDGE.ADD` | 37 → 39 (0.9 ×) | 427 → 104 (**4.1 ×**) | 3.8 to 4.1 × | 456 → 93 |

Members that the cache cannot keep decoded stay in it as packed rows, which leave out what they share with their
neighbours. Those that do not fit even so are read from the store, at some 50,000 a second, and so are all of them for the
first seconds after a restart. A ranked list whose order does not fit as well gives some 10,000 ranks a second.

| at 5 million members | set | hash | ranked list | graph |
| --- | --- | --- | --- | --- |
| a count, a scan, a rank or incoming edges | `SCARD` 0.2 ms, `SSCAN` 0.3 ms | `HLEN` 0.2 ms, `HSCAN` 0.3 ms | `ZRANK` 34 ms, `ZCOUNT` 22 ms | `EDGE.COUNT` 0.4 ms, `EDGE.IN` 45 ms |
| `EXPIRE` | 0.7 ms | 1.0 ms | 22 ms | 1.0 ms |
| `DEL` | 0.7 ms | 1.0 ms | 16 ms | 1.2 ms |
| link bytes for a new member (`--link-bytes`) | 82 | 106 | 102 | 99 |

The first three rows are each the first command after a restart, on an 8-core machine. The tens of milliseconds go to reading
the sizes of an order's buckets, once.

These still read the whole key, and hold its lock meanwhile. The figures are of one run with `--memory 256MiB`, on a busy
machine and without link-time optimisation. The ones in bold overrun the budget.

| command | members | seconds | peak MiB |
| --- | --- | --- | --- |
| the first `SPOP`, `SRANDMEMBER`, `HRANDFIELD` or `ZRANDMEMBER` since the key was loaded | 5 million | 1.5 | 121 |
| a scan whose cursor the cell does not remember, as after a restart | 2 million | 0.6 | 90 |
| `DEL`, if more than one member in 16 holds increments; here all do | 1 million | 6.2 | **869** |
| the first `EXPIRE` of such a key after a restart | 1 million | 6.7 | **615** |
| the first read after the deadline, if any member holds increments or another cell wrote under it | 1 million | 0.6 | no higher |
| the first write after that deadline; here all members hold increments | 1 million | 8.8 | **852** |
| the first count, rank or random member of a key that 0.1.0 stored or that was salvaged | | not measured | |

## A hot counter

200 field cells increment one counter, open-loop, and each also writes a key of its own five times a second. Every reply
is checked, and the total at every cell. The field cells ran 40 to a machine on five 8-core AMD EPYC virtual machines,
and three core cells on a sixth with 4 cores. The network delayed and lost packets between them, and set no cap. For 20 s of
each 80 s run, one machine was cut off, so 40 cells were dark. The build had no link-time optimisation.

    cellmesh-scale --core 3 --field 200 --hosts HOSTS hot-counter --per-cell 100 --periods 16 --start TIME --only-host HOST

Run that on each of the field cells' machines. Each column is one run, and a range spans its machines and its periods of 5 s.

| increments a second | 20,000 | 20,000 | 20,000 | 200,000 | target |
| --- | --- | --- | --- | --- | --- |
| round trip, and loss each way | 60 ms, 1% | 600 ms, none | 600 ms, 1% | 600 ms, 1% | |
| the total at all 200 cells | exact | exact | exact | exact | exact |
| all had it, after the last increment | 0.91 s | 1.3 s | **2.5 s** | 4.0 s | 2 s at 20,000 |
| the most that a cell's replies were behind, with none dark | 0.4 to 1.0 s | 1.1 to 1.6 s | **1.8 to 3.1 s** | 1.9 to 2.9 s | 2 s at 20,000 |
| p99 of an increment | 2.3 to 3.8 ms | 1.9 to 4.7 ms, and once **5.9 ms** | 1.7 to 3.7 ms | 6.7 to 18 ms | 5 ms at 20,000 |
| p99 of the other keys, from 1.8 to 3.5 ms before the load | 2.3 to 4.3 ms | 1.9 to 6.0 ms | 1.7 to 3.7 ms | 7.1 to 22 ms | |
| the busiest field cell's links, up and down, kbit/s | 16 and 37 | 8 and 23 | 10 and 27 | 16 and 44 | 64 |
| the same while the dark cells return | 38 and 58 | 41 and 42 | 35 and 51 | 29 and 64 | 64 |

**With 600 ms and 1% loss, an increment is not seen everywhere in 2 s.** It crosses two links, TCP takes about a second to
replace a lost packet on either, and among 200 links some packet is always being replaced.

A frame carries each writer's latest total once, so a link's bytes follow the number of writers. Ten times the rate makes
the numbers longer, and cost 1.6 times the bytes here. Windows grow to keep a link near 40 kbit/s.

Link bytes include TLS and the other keys, but not TCP's headers. Latencies count from when a request was due, so they
include up to 1 ms of the load's own timer. At 200,000 a second each machine syncs 40 logs a thousand times a second, and
every write on it waits longer, whatever its key.

### On one machine

    cellmesh-scale --core 3 --field 200 hot-counter --per-cell 10 --periods 12 --round-trip-ms 800 --link-kbit 400 --dark 40

A relay then delays, caps and cuts the links, but loses no packets. In one such run on a busy 32-core machine, all cells had
the exact total 1.45 s after the last increment, and no link carried over 30 kbit/s.

### Other keys

A hot key does not slow the others by being hot. One cell on 4 cores, with a second cell linked, took 2,000 increments a
second on other keys from `valkey-benchmark --rps`. Their p99 in three runs:

| beside them | p99, ms |
| --- | --- |
| nothing | 0.58 to 0.60 |
| 200,000 increments a second on one key | 0.66 to 0.69 |
| the same on 100,000 keys | 0.94 to 1.04 |

Up to 32 increments in a row of one pipeline share a log entry. Those of different connections take an entry each, and
share a sync. The store gets the key once for each write-back.

## Storage

What a cell's storage costs. Ratios to other servers are under serving, and an idle cell
under idle.

Unless a section says otherwise, a cell had 4 cores of an 8-core AMD EPYC virtual machine, with the load on the other four, and
`--memory 1GiB`. Its virtual disk syncs in under a millisecond. Such machines differ in speed by up to a factor of two. The scripts
need `PYTHONPATH=examples` and redis-py.

### The engine alone

    cargo build --release --example engine
    taskset -c 0-3 target/release/examples/engine /tmp/new-folder merge-16 1 3000000
    NO_HISTORY=1 taskset -c 0-3 target/release/examples/engine /tmp/new-folder incr 3 100000 3

There are no sockets, and every write is synced.

| case | threads | thousands a second, in three runs |
| --- | --- | --- |
| `merge-16`: 3 million new keys of 16 bytes | 1 | 609, 666, 652 |
| `merge-5000`: 300,000 new keys of 5 KB | 1 | 69, 67, 97 |
| `incr` on 100,000 skewed keys | 1 | 821, 756, 765 |
| | 3 | 1,865, 1,775, 1,560 |

### Memory

    python3 scripts/bench_storage.py memory --seconds 8

The peak resident size in MiB, under 256 connections that write as fast as they can and then check what they wrote. Each figure is
the higher of two runs, or one for 1 GiB, on a busy 32-core machine. The build had no link-time optimisation, so the figures
include 31 MiB of code, where a release has 27.

| `--memory` | `SET` 4 KB | `HSET` 256 B, new fields | `SADD`, new members | the relief mix | the mix on three homes |
| --- | --- | --- | --- | --- | --- |
| 64 MiB | 61 | 58 | 51 | 58 | **91** |
| 128 MiB | 105 | 105 | 102 | 106 | 110 |
| 256 MiB | 218 | 233 | 208 | 174 | 202 |
| 1 GiB | 743 | 888 | 650 | 304 | 358 |

Homes that are overloaded until they fall seconds behind each other can still overrun a small budget. At 64 MiB they stay
within it only without the code. With 204 MiB each, three homes under that `HSET` load reached **247** in both of two runs, when
the check fetched large hashes ahead of the backlog. Under the mix they reached 171.

### Space after removals

    python3 scripts/bench_storage.py space

| removed | store before, MiB | 15 s after | log then, MiB |
| --- | --- | --- | --- |
| 1,000,000 keys of 100 bytes | 141 | under 1 | 1 |
| 1,000,000 fields of one hash | 109 | under 1 | 1 |
| 200,000 values of 5 KB | 975 | under 1 | 1 |

Each case removes everything. Removals that are a small share of the store give their space back as compactions reach them.

### Ended actors

After 1,000 crashes, each with other range borders, the store holds under 12 bytes for each ended actor
(`an_ended_actor_is_stored_once_however_many_ranges_there_are`). A running cluster whose slots also move
needs more.

### Restart after `kill -9`

    python3 scripts/bench_storage.py restart

The cell is killed while it writes as fast as it can, with 12 to 14 GiB stored. These are the seconds until it serves, in two
runs. The goal is 5.

| killed under | page cache warm | page cache cold |
| --- | --- | --- |
| `SET` | 0.7, 0.5 | 0.4, 0.9 |
| `INCR` | 0.8, 1.0 | 0.6, 1.1 |
| `SADD` | 0.6, 0.8 | 0.9, 1.7 |
| the relief mix | 0.5, 0.5 | 0.4, 0.7 |

The replay reads each changed key, 32 at a time here, so a disk with few operations a second takes longer.

### 100 million keys in one cell

    python3 scripts/bench_keys.py

The values have 16 bytes. Each figure is the worse of two runs, and latencies are medians that include a Python client.

| | 1 million | 10 million | 100 million |
| --- | --- | --- | --- |
| store, MiB | 62 | 476 | 4,880 |
| peak memory, MiB | 518 | 733 | 843 |
| `GET` of a random key, ms | 0.08 | 0.08 | 0.10 |
| `GET` of an absent key, ms | 0.08 | 0.07 | 0.08 |
| `SCAN` of 100 keys, ms | 0.39 | 0.49 | 0.54 |
| `MESH STATUS`, with the size estimate that the balancer uses, ms | 0.13 | 0.11 | 0.12 |
| split, ms | 18 | 23 | 20 |
| written to the disk for that split, MiB | 0.6 | 0.6 | 0.6 |
| sweep of 200,000 keys to a field cell, s | 0.4 | 0.3 | 1.0 (0.3 in the other run) |
| serving after a kill, page cache cold, s | 0.7 | 1.0 | 1.3 |
| new keys a second, up to this size | 629,000 | 449,000 | 287,000 |
| processor time for each, µs | 4.3 | 8.1 | 12.7 |
| written to the disk for each, bytes | 383 | 508 | 701 |

New keys get dearer, since each is looked up in every level of the store and later compacted through them.

### Beside reads from a slow disk

`bench_keys.py` also times a cached `GET` while eight other clients read keys that are only on the disk. With 10 million
keys, `--memory 256MiB` and the disk capped at 2,000 operations a second, its p99 was 0.34, 0.31 and 0.28 ms. With
0.1.0 it was 94 to 95 ms.

### The relief mix on data ten times the memory

Three homes ran on three machines, each with this load on its own machine. So each took 7,500 client writes, 15,000
replicated ones and 30,000 reads a second. `bench_storage.py large` does the like on one large machine.

    cellmesh bench --tests mix --preload 6700MiB --rate 37500 --duration 600s --start-at TIME

Each store grew from 10 to 13.6 GiB, and another process left under 3 GiB for the page cache. Every answer was right. The
goal is a p99 of 10 ms.

| run | home | p50, ms | p99 | p99.9 | cores used | peak memory, MiB | written to the disk, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1.2 | 3.4 | 6.6 | 2.1 | 914 | 40 |
| | 2 | 2.7 | **165** | 404 | 3.4 | 914 | 38 |
| | 3 | 1.2 | 3.0 | 4.9 | 1.9 | 912 | 40 |
| 2 | 1 | 1.2 | 3.6 | 7.9 | 2.2 | 929 | 40 |
| | 2 | 1.3 | **17** | 46 | 3.0 | 931 | 39 |
| | 3 | 1.2 | 4.1 | 11 | 2.2 | 927 | 39 |

The second machine took 1.4 to 1.7 times the processor time for the same work, and so had too little to spare. The writes
themselves are about 12 MB/s.

## Metadata

Sizes are those of `MESH KEYINFO`: a key's rows as stored, before compression, less the key's own name. Data is members'
names and assigned values. Everything else is metadata, a counter's totals included. The sizes do not depend on the
machine. The runs were on AMD EPYC virtual machines, with all cells as processes on it.

### The relief mix, with a cell dark

Three core cells take the load. A field cell that holds everything is stopped, so no round ends.

    PYTHONPATH=examples python3 scripts/measure_metadata.py --duration 30s

| type | keys | data, bytes | metadata, bytes | share |
| --- | --- | --- | --- | --- |
| documents | 203,882 | 1,023,111,020 | 6,994,354 | 0.7% |
| counters | 73,766 | 10,533 | 2,400,899 | |
| ranked lists | 9,712 | 914,304 | 1,493,112 | 163% |
| graphs | 9,432 | 1,167,627 | 1,067,734 | 91% |
| sets | 9,712 | 733,170 | 829,801 | 113% |
| all | 306,504 | 1,025,936,654 | 12,785,900 | **1.25%** |

The target is 2%. It holds because documents are nearly all of the data. Most small keys are made early, so the share
falls as the load goes on: 1.90% at 84 MB, 1.60% at 183 MB, 1.43% at 358 MB and 1.09% at 2.8 GB. With small items alone,
metadata is about as large as the data, or larger. A large key's index is not metadata of the merge and is not counted: it
repeats each member of a ranked list or graph once, in the store alone.

### One counter with 280 writers

280 cells each add to one counter twice a second through three rounds, with a horizon of 1 s. Every reply is checked, and
the total at every cell.

    cargo test --release -p cellmesh --test cells 280_writers -- --ignored --nocapture

| | measured | target |
| --- | --- | --- |
| the most while they write | 7,866 B: 14 B a run, at two runs a writer | 48 B a run, and two runs a writer |
| once they stop | 40 B at every cell, 3.2 s later | 64 B |

A run grows by a byte for each seven bits of its total and of its two sequence numbers. A writer that restarts leaves one
more run until the next round ends.

A counter with a deadline misses these targets until it expires. With 20 writers, a horizon of 1 s and 30 s of writes:

| `EXPIRE` | the most while they write | once they stop | after another `EXPIRE` |
| --- | --- | --- | --- |
| none | 735 B | 42 B | |
| before the writes | 1,652 B | 949 B: 45 B for each writer | 79 B |
| during the writes | 6,077 B, growing with each round | 6,077 B | 270 B |

### A million removals while a cell is dark

Half a million strings and half a million members of one set are removed, and one counter that the dark cell had added to.

    cargo test --release -p cellmesh --test cells million_removals -- --ignored --nocapture

| | measured | target |
| --- | --- | --- |
| a member of the set, before | 10 B | 16 B |
| a removed string, and the emptied set, at once | 0 B | nothing |
| the removed counter, while the cell is dark | 42 B: a stub and one cut | a stub, and 48 B for each other writer |
| the counter, after the cell returns and a round ends | 0 B | nothing |
| keys at any cell after its return | none | none |

The rows are deleted at once, and their files go once the cell is quiet. In a run with values of 100 B, a core cell's folder
went from 3 MB to 74 MB, and was back at 2 MB within 20 s of the last removal, with the field cell still dark.

### A thousand restarts, splits and moves

    cellmesh-scale --core 4 --field 5 churn

One core cell and four field cells that hold everything are killed 200 times each, beside 500 splits and 500 moves, with
increments of 200 counters after each. All counters then have their exact totals everywhere. The fifth field cell is
measured before and after. There were two runs, with no link-time optimisation, and each figure is the worse one.

| | before | after | target |
| --- | --- | --- | --- |
| link bytes for a lone write, both ways | 204 | 207 | 2 × |
| idle bytes a second on the field cell's links | 42 | 36 | 2 × |
| the same at a core cell | 106 | 103 | 2 × |
| actors at a core cell (`known_actors` in `MESH STATUS`) | 10 | 1,056 | |
| its stored knowledge (`knowledge_bytes`) | 189 B | 22,762 B: **22 B** for each ended actor, 23 B for each restart | 32 B for each ended actor |
| its memory, with `--memory 256MiB` | 14 MB | 154 MB | |
| bytes for the field cell to link to all four homes again | 9,343 | 120,317 | |
| its bytes in the 70 s after that, with one write | 9,172 | 17,837 | |

There are more actors than restarts, since a cell takes a new one when a range comes back to it. The knowledge includes the
borders of 500 slots. It is the worst case, since here nearly every actor wrote to every range. Most of the memory is the
counters' runs, the store's cache and the allocator's slack: after a restart the cell takes 29 MB. A write that is waited for
costs all cells together 2.1 times the processor time that it does in a new cluster, measured in turn, three times each.

An actor never leaves a vector, so some costs still grow:

| what | bytes for each actor of the range |
| --- | --- |
| a new link | 8 each way, and 8 more if the cell has just started |
| a replica's answer to a roll call, three in a round | 8 |
| each of a range's two or three closings, and its open round, on disk | 10, before compression |

**So the target is met by the knowledge, but not by the closings**, which repeat it for each range that has had a round. With
`--horizon 10s`, so that hundreds of rounds were under way, the totals were exact and a core cell took 131 MB. The field
cell's links carried 841 kB until it had caught up, and 566 kB in the next 70 s.

## An idle cell

    scripts/idle_cost.sh target/release/cellmesh
    scripts/idle_cost.sh target/release/cellmesh --core 16 --field 96 --threads 2

One run each: the first on a shared 32-core virtual machine that was busy with other work, the second on an 8-core AMD EPYC
one. Ranges are over the cells.

| cluster | ready after | cell | resident | its share, with the program's code counted once | disk | processor |
| --- | --- | --- | --- | --- | --- | --- |
| 3 core, 2 field | 0.3 s | core | 38 MB | 15 to 16 MB | 2.0 MB | 0.07 to 0.08% of a core |
| | | field | 35 MB | 13 MB | 2.0 MB | 0.02 to 0.03% |
| 16 core, 96 field | 8.7 s | core | 51 to 60 MB | 23 to 32 MB | 1.8 MB | 0.35 to 0.52% |
| | | field | 41 to 43 MB | 15 to 17 MB | 1.6 MB | 0.07 to 0.12% |

About 28 MB of the resident size is the program's code, which all cells on a machine share.

The larger cluster passes 40 MB a cell. It is the worst case for its size: every field cell of `up` holds everything, so
every range of the map lists every field cell.

## Large clusters and the balancer

Unless its section says otherwise, each figure is from one run on 8-core AMD EPYC virtual machines with 32 GB. Their network has an MTU of 60,000 and loses no
packets. Every answer is checked, and none was wrong. Runs marked † used a build without link-time optimisation.

    cargo build --release -p cellmesh -p cellmesh-scale

| aim | measured | |
| --- | --- | --- |
| 280 cells take 1.5 million requests a second | they take 3 million | met |
| at a p99 of 10 ms plus one round trip | 24 to 40 ms at core cells, 7 to 284 ms at field cells | **missed** |
| a merge storm and a power loss at peak lose and double nothing | nothing | met |
| and merge within 1.25 × floor + 5 s | 62.4 s, for an aim of 49.6 s | **missed** |
| throughput per cell within 20% from 5 to 40 core cells | it falls by more than half | **missed** |
| a 41st core cell moves at most 1.2 × its share | 0.77 to 0.95 × | met |
| at a p99 of at most 2 × calm | 1.1 to 1.5 × for an 11th cell; for the 41st, 6 × and more before the last fixes | met on 10 cells, **not shown** on 40 |
| a hot spot is within 1.3 × the mean in 2 minutes | about 1.2 ×, in 20 to 30 s | met |
| 1,000 cells pass the drill, and a map change reaches all in 5 s | passed; 0.7 s | met |
| no cell's cost grows with the cluster, beyond the map | a field cell's memory does, and a core cell's links | **missed** |

### Peak load

40 core cells have a machine each, 2 ms apart and capped at 1 Gbit/s, with `--memory 8GiB`. 240 field cells run twenty to a
machine with one thread each, 60 ms away, and share a cap of 14 Mbit/s for each. Every machine runs the load for its own
cells. A fifth of the requests are writes, and field cells take a quarter. A core cell forwards nearly all of its requests.

    cellmesh bench --tests mix --keys 20000 --connections 16 --duration 10s --rate 28125 --start-at TIME --address CORE
    cellmesh bench --tests mix --keys 200 --connections 40 --duration 10s --rate 31260 --start-at TIME \
        --first-field N --address FIELDS

| asked a second | answered | core: p50, p99, p99.9 in ms | field: p99 | a core cell: cores, MB/s sent |
| --- | --- | --- | --- | --- |
| 1.5 million, just after the start | all | 8.9, 40, 76 | 284 | |
| 1.5 million | all | 8.1, 24, 57 | 6.6 | 2.3, 46 |
| 3 million | all | 22, 93, 144 | 38 | 2.8, 89 |
| 3.6 million of the core alone | 2.7 million | p99 4,400 | | near its cap |

No request was refused in these runs, even in overload. At peak a field cell uses 0.12 of a core, a load generator 0.6, and a
machine's virtual network 1.6. A ping between the loaded machines has a p99 of 5.6 ms. With half the load, on the core
alone, p99 is 10 ms†. [Where the time goes](forwarding-among-many.md).

The keys fit in memory, and each load generator has its own, so a shared counter has 20 writers and not 240.

### A merge storm at peak

The same cluster, at 1.49 million requests a second. 60 field cells return over a shared 120 Mbit/s and 600 ms, after 71 splits
and 410 moves, with the balancer on. Ten seconds later a core machine loses power and its unsynced writes, and is back in 3 s.

    cellmesh drill --core 40 --field 240 --dark 60 --keys 200 --data 1100MB --rate 20000 --link-mbit 2 --direct --balance \
        --outage core-7 --hosts HOSTS --cut COMMAND --restore COMMAND

| | |
| --- | --- |
| lost or doubled | none, in 1.68 million copies of keys |
| merge time, and floor | 62.4 s, 35.6 s. The floor leaves out the peak load's own writes, which the returning cells also receive. |
| link bytes over the floor's | 1.26 |
| peak load at core cells: p50, p99, p99.9 | 45 ms, 12.8 s, 15.5 s |
| peak load at field cells: p99.9 | 10.5 s |
| refused or uncertain | 3,058 of the core cells' requests |

Without the peak load and the power loss, version 0.1.0 merged 3 GB over 60 × 14 Mbit/s in 22.9 s, for a floor of 13.7 s.

### From 5 to 40 core cells

The core cells' command from above, without `--rate`†.

| core cells | 5 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| requests a second for each | 120,000 | 84,000 | 77,000 | 51,000 |
| share that is forwarded | 40% | 70% | 85% | 93% |

With a fixed number of requests in flight, each forwarded one waits a round trip. Pushed harder, 40 cells take 68,000 each.

### While slots move

    target/release/cellmesh-scale --core 10 --rate 4000 moves --values 200000
    target/release/cellmesh-scale --core 10 --rate 4000 join --values 200000

Ten core cells with one thread each share a machine of 32 cores, and take 40,000 requests a second in one pipeline each. A slot
has 5 MB. `moves` moves two slots a second for 10 s, and then splits as many. These are three runs† of commit `5127f02`. No request
was refused.

| ms | p99, calm | p99 | p99.9 | slowest |
| --- | --- | --- | --- | --- |
| moves | 5.2, 4.3, 4.4 | 6.8, 6.4, 6.4 | 12 to 19 | 34 |
| splits | the same | 8.2, 5.3, 8.6 | 9 to 15 | 38 |
| an 11th cell joins: the worst 10 s | 6.1, 6.5, 6.0 | 9.0, 8.4, 6.5 | 16 to 20 | 46 |

[Where requests waited before](waits-during-moves.md).

### A 41st core cell

It joins the 40 while they take their 1.1 million requests a second. Cells hold under 1 GB, and the moves end in about 20 s.
Calm, p99 is about 25 ms.

| run | moved, over the new cell's fair share | p99, moving |
| --- | --- | --- |
| first† | 0.77 | 137 ms |
| second, in which the balancer also moved slots for load | 0.77, and 1.49 with those | 158 ms |
| third† | 0.95 | 3.8 s |

In the third run, 25 of the cells [stood still](#stalls-during-moves) once for 4.2 s, and refused 930 requests.

### A hot spot

    target/release/cellmesh-scale --rate 250 hot-spot

40 core cells on one machine take 10,000 requests a second, and half of them turn to the keys of one hash tag. Load is the
number of keys that each cell's replica served in the last 10 s.

| seconds | 0 | 10 | 20 | 30 | 60 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| busiest cell over the mean | 1.08 | 5.92 | 1.20 | 1.18 | 1.19 | 1.17 |
| slots | 160 | 193 | 197 | 197 | 197 | 197 |
| p99, ms | 117 | 548 | 4,387 | 3.4 | 4.0 | 4.1 |

The map did not change after 20 s. All 260,683 increments counted once, and 230 requests were refused. That run had a
[stall](#stalls-during-moves). Twenty later runs† of 30 s had none: the busiest cell ended at 1.16 to 1.35, and p99 during the
moves was 58 to 132 ms, and 591 ms in one.

### Stalls during moves

In the runs on 40 cells, a move under load at times held a range's requests for just over 4 s. Replies leave in order, so whole
pipelines waited, and those that had waited 3 s were refused with `BEHIND` or `NOTREADY`. [Several causes](waits-during-moves.md)
were removed after these runs. **The storm, the 41st cell and the hot spot have not been run since.**

### 1,000 cells

40 core cells run on two machines, 960 field cells on seven, and the drill on another†. They do not fit in one machine's 32 GB.

    cellmesh drill --core 40 --field 960 --dark 60 --direct --keys 100 --data 300MB --balance --hosts HOSTS

It passes, with 71 splits, 390 moves, 1.17 million copies of keys compared, and 5 writes uncertain. Two of the three runs
before it failed on a move that took over 60 s, because a core cell's router worked through all its peers for each range. That
is fixed. The machines are crowded, so the drill says little of speed.

### Size

    target/release/cellmesh-scale --field 960 --hosts HOSTS size

Each field cell holds a tag of its own, one that six share, and one that all share. Traffic leaves out packet headers. Pairs are
the mean and the most. The first two columns are of version 0.1.0, on one busy machine, and leave out the program's code. The
last is of the cells above, after the drill's load.

| | 100 cells | 280 cells | 1,000 cells |
| --- | --- | --- | --- |
| a map change reaches every cell | 0.4 s | 1.1 s | 0.7 s |
| idle field cell: links | 2.9 / 3 | 2.9 / 3 | 2.8 / 3 |
| memory | 11 / 12 MB | 15 / 17 MB | 44 / 51 MB |
| traffic a day | 3.9 / 4.0 MB | 3.8 / 4.0 MB | 4.2 / 4.5 MB |
| idle core cell: links | 25 / 45 | 38 / 106 | 106 / 132 |
| memory | 19 / 23 MB | 28 / 44 MB | 148 / 205 MB |
| traffic a day | 33 / 59 MB | 51 / 142 MB | 160 / 199 MB |
| processor | 0.15 / 0.26% | 0.20 / 0.38% | 0.27 / 0.40% |

A field cell's links and traffic do not grow with the cluster. Its memory grows by about 22 KB for each cell, which is more than
its copy of the map. A core cell has about three links for each field cell in its share. A tag that all hold gets
[more homes](widely-held-tags.md), which took the most links at one cell from 387 to 132.

### Not measured

- Packet loss, or an MTU of 1,500, at any of these sizes.
- Peak load for more than a few minutes, or on data beyond memory.
