# Where the storm's time goes

## The question for many machines

On 32 processors, 280 cells fill the machine at a hundredth of the peak, and share one disk. So one machine cannot say what a depot waits for at the full peak.
0.7.0 refused 31 to 47% there, and collapsed at half of it. Resets have since become cheap. What is the limit now: the homes of the shared tag, slow homes, or something else?
That depends on all 240 ships and all 40 depots, so it takes 61 machines. Each later build raised the same question.

They are virtual AMD EPYCs with 8 processors, 2 ms apart. 40 depots have one each, and 240 ships share 20. Each host also makes and checks its cells' load, and carries its network in a tunnel, which together take about two processors.
All builds are releases with frame pointers, 16 code units and no profile. Every run is at the full peak, and was made once.

FULLSIZE

## With a hundredth of the keys

A build just before `2bc58e3f`, with `--keys 20000000 --long 120s --steps calm,storm`. Hosts withheld 0 to 1% on average. **It passed,** with 224 million reads and 58 million copies of keys checked. 213,427 of 392 million requests were refused, none of them forbidden.

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges, 14 Mbit/s | 34.1 s | 35.7 s | 38.0 s | 41.9 s | The six slowest are one region's. A home of that region was the depot that froze. |
| 18 long merges, 2 Mbit/s | 127.1 s | 144.0 s | 146.5 s | 157.6 s | Not traced. |
| 18 light merges, 50 Mbit/s | 0.1 s | 2.4 s | 2.7 s | 2.7 s | no tail |
| serving after the restart of all | | 5.1 s | 5.5 s | 5.7 s | no tail |
| the final check | | 29.8 s | 29.9 s | 121.4 s | More work: a few hosts of ships read large keys at every replica. |

The heavy merges' links were full for 95% of the time, and the long ones' for 98%.

| load | p50, ms | p99 | the median depot's p99 | refused | a depot's host computed | its cell's processors | its threads waiting for one | its disk was busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 17 | 152 | 123 | 0 | 65% | 3.0 | 1.5 | 19% |
| dark, while 440 copies move | 25 | 358 | 186 | 41,937 | 68% | 3.3 | 1.7 | 20% |
| the merge's first minute, with the failure | 109 | 1,700 | 1,268 | 171,490 | 71% | 3.5 | 2.5 | 19% |
| the rest of it | 27 | 168 | 145 | 0 | 67% | 3.2 | 1.4 | 18% |

## Every run

The hosts differed more than the builds. *Limping* means that a quarter of the depots lost 25 to 60% of their time to their hosts. Each borrowing gave other machines.

| build | hosts | calm, refused in each 10 s | the merge's first minute | end |
| --- | --- | --- | --- | --- |
| `704f52a9`: cheap resets | limping | 1 to 2% | 40 to 50% refused, and 6,500 forbidden | The load was stopped after 90 s, and all merges then ended. We stopped the final check, which had nearly ended. |
| shared windows, remembered views, and floors as first landed | limping | 1, 3 and 12%; links stalled, and clients were closed | up to 85% | stopped in the merge |
| the router weighs only homes | limping | 3, 19 and 10%; the same | | stopped in the dark |
| `704f52a9` | those same ones | 0.1, 4 and 8% | | only the calm |
| the router remembers 64 links, not 6 | limping | 1, 2 and 8%; no link stalled for long | | stopped in the merge |
| before `2bc58e3f`, twice, once with `--threads 8` | sound | none; p50 20 to 23 ms, and 16 to 17 with 8 | | only the calm |
| the same | those same ones | none | 0.19% | passed: see above |
| `704f52a9` | those same ones | none | 4.6% | Stopped after that minute. Heavy merges took 29 to 38 s, so no longer than the new build's. |

So **cheap resets and sound hosts ended the collapse.** This build's changes together refuse a 24th as much in the merge, and halve the median depot's p99 there. They were not run apart at this size.
**On limping hosts no build has held the peak,** and the last build has not been run on any.

## What we guessed wrong

- **That steering would show at this size what it showed with nine depots.** It collapsed in the calm, twice. The command threads of a stuck depot used exactly 1,000 ms a second in all: they queued on the router's one lock, and so stopped serving other cells too.
  Both causes need a tag with 250 holders or ten homes, which no test had. [The entry on floors](floors-for-keys.md) has them. A link that finds the router locked now leaves its answers and goes on.
- **That slow homes were the cause of the long tail.** On limping hosts early in the merge, a TCP handshake between depots took 3 to 13 ms, while a `PING` at the local cell had a p90 of 20 to 200 ms, and up to 1.6 s at the homes of `{stock}`. A depot's own loops are late, and no choice of home helps its own clients.
- **That locks hold up those loops.** We recorded every switch of the command threads for 2 s at 40 sound depots. In the calm they slept on locks for 0.11 s a second, idled for 0.8, and were preempted for 0.76. At the seven busiest in the merge those were 0.3, 0.5 and 1.5.

## What stands in the way

| aim | now | what the measurements point at |
| --- | --- | --- |
| long merges within 1.1 × floor + 5 s | 1.13 × floor | The link is full. We suspect the shared tag's windows: one every 3 s, where the floor counts each run once. By the fleet's rates that is a tenth of a 2 Mbit/s line. Let a link with a long backlog give them a fixed share. |
| a p99 of 25 ms | 123 ms | A request costs a depot 100 µs, against a roofline of 15. With 39 links each message has under two requests, so sockets, TLS and the router take two fifths of the command threads, and commands a seventh. Cluster ports avoid that hop. |
| 250 ms beside the failure | 1,268 ms | At the busiest depots, packing backlogs takes 14% of the host, and the command threads are preempted for as long as they run. Yet a fifth of the host idles: its kernel is set to pack threads onto few processors. Whether a longer slice than 0.3 ms helps was not tried. |
| no refusal in moves | 0.04% | All came in 10 s. The slowest depot had a p99 of 2.2 s, and was the slowest in the calm too. |

The router's lock is held for about 0.45 s a second at the peak, so twice the peak through ordinary ports needs more than one router.
