# Where the storm's time goes

## The question for many machines

On 32 processors, 280 cells fill the machine at a hundredth of the peak, and share one disk. So one machine cannot say what a depot waits for at the full peak.
0.7.0 refused 31 to 47% there, and collapsed at half of it. Resets have since become cheap. What is the limit now: the homes of the shared tag, slow homes, or something else?
That depends on all 240 ships and all 40 depots, so it takes 61 machines. Each later build raised the same question.

They are virtual AMD EPYCs with 8 processors, 2 ms apart. 40 depots have one each, and 240 ships share 20. Each host also makes and checks its cells' load, and carries its network in a tunnel, which together take about two processors.
All builds are releases with frame pointers, 16 code units and no profile. Every run is at the full peak, and was made once.

## The full size

Commit `7710ff91`, with 2 billion keys, 1.5 million requests a second and backlogs of ten minutes. Hosts withheld 1 to 2% on average, and at times half from one depot.
Nothing collapsed, and all 60 merges ended. None of 744 million checked reads was wrong. 14.4 million of 1,480 million requests were refused, none of them forbidden.

**The run failed, since its final check of every key did not end.** That check reads cold keys from 40 hosts at once, and one host's batch got `OVERLOAD` for 60 s. That host then stopped, and the others with it.
We started the audit of the stored keys afterwards, and gave the machines back just before it would have reported.

A merge's limit is its *floor*: the last value of each changed item, compressed by zstd, over its link's rate in the busier direction. Light merges are bound by their round trips instead.

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges, 14 Mbit/s | 34.1 s | 39.3 s | 51.6 s | 59.2 s | A fault: all of the last one's region took over 50 s, and one of its homes was the depot that froze. Three more were not traced. |
| 18 long merges, 2 Mbit/s | 628.5 s | 684.3 s | 738.8 s | 749.9 s | Not traced. A depot that lost half of its time dropped 28 links at about 610 s. |
| 18 light merges, 50 Mbit/s | 0.1 s | 2.5 s | 2.9 s | 3.5 s | no tail |
| storing the keys, with the build before | | 478 s | 526 s | 629 s | Not traced. Catching up took until 786 s. |
| moving 440 copies in the dark | | | | 166 s | Only the whole was timed. |
| serving after the restart of all | | 27.4 s | 27.6 s | 29.1 s | no tail |

So **the whole return took 1.19 times its floor,** and the median long merge 1.09. 45 of 60 ended within 1.1 × floor + 5 s.
The ships' time went to sending: the median heavy link was full for 93% of its merge, and the median long one for 98%.

Each row below is the mean of the 40 depots' hosts. Their requests spent two thirds of their time waiting for another depot, a third in a queue, and about 1% running or on the disk.

| load | p50, ms | p99 | the median depot's p99 | refused | the host computed | its cell's processors | its threads waiting for one | its disk was busy | it sent, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 81 | 755 | 328 | 0.13% | 70% | 3.7 | 2.7 | 23% | 39 |
| dark, while the copies move | 139 | 1,748 | 602 | 0.64% | 74% | 4.1 | 3.0 | 23% | 39 |
| the merge's first minute, with the failure | 506 | 3,363 | 3,213 | 4.8% | 76% | 4.3 | 3.7 | 21% | 40 |
| the rest of it | 161 | 1,987 | 1,004 | 0.77% | 74% | 4.0 | 2.3 | 20% | 39 |

**The depots were busy,** so each needs less to do. A request costs 125 µs in the calm, against a roofline of 15. The slowest depot of each load computed no more than the others, but about 4 of its threads waited for a processor.
The whole data add 0.7 processors to each depot. In the merge, compaction took 12% of a host's samples and cold reads about 10%, against 2% and 2% in the calm with a hundredth of the keys.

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
| `7710ff91`, at the full size | those same ones | 0, 0.3 and 0% | 4.8% | see above |

So **cheap resets and sound hosts ended the collapse.** This build's changes together refuse a 24th as much in the merge, and halve the median depot's p99 there. They were not run apart at this size.
**On limping hosts no build has held the peak,** and the last build has not been run on any.

## What we guessed wrong

- **That steering would show at this size what it showed with nine depots.** It collapsed in the calm, twice. The command threads of a stuck depot used exactly 1,000 ms a second in all: they queued on the router's one lock, and so stopped serving other cells too.
  Both causes need a tag with 250 holders or ten homes, which no test had. [The entry on floors](floors-for-keys.md) has them. A link that finds the router locked now leaves its answers and goes on.
- **That slow homes were the cause of the long tail.** On limping hosts early in the merge, a TCP handshake between depots took 3 to 13 ms, while a `PING` at the local cell had a p90 of 20 to 200 ms, and up to 1.6 s at the homes of `{stock}`. A depot's own loops are late, and no choice of home helps its own clients.
- **That locks hold up those loops.** We recorded every switch of the command threads for 2 s at 40 sound depots. In the calm they slept on locks for 0.11 s a second, idled for 0.8, and were preempted for 0.76. At the seven busiest in the merge those were 0.3, 0.5 and 1.5.

## What stands in the way

These figures are with a hundredth of the keys. The whole data add compaction and cold reads to each.

| aim | now | what the measurements point at |
| --- | --- | --- |
| long merges within 1.1 × floor + 5 s | 1.13 × floor | The link is full. We suspect the shared tag's windows: one every 3 s, where the floor counts each run once. By the fleet's rates that is a tenth of a 2 Mbit/s line. Let a link with a long backlog give them a fixed share. |
| a p99 of 25 ms | 123 ms | A request costs a depot 100 µs, against a roofline of 15. With 39 links each message has under two requests, so sockets, TLS and the router take two fifths of the command threads, and commands a seventh. Cluster ports avoid that hop. |
| 250 ms beside the failure | 1,268 ms | At the busiest depots, packing backlogs takes 14% of the host, and the command threads are preempted for as long as they run. Yet a fifth of the host idles: its kernel is set to pack threads onto few processors. Whether a longer slice than 0.3 ms helps was not tried. |
| no refusal in moves | 0.04% | All came in 10 s. The slowest depot had a p99 of 2.2 s, and was the slowest in the calm too. |

The router's lock is held for about 0.45 s a second at the peak, so twice the peak through ordinary ports needs more than one router.

The storm's final check must read fewer keys at once from cold stores, or no run at the full size will end. The runs took 650 processor hours.

## Who stalls, on hosts that limp

A pipeline's replies leave in order, and its keys lie at all 40 depots. So its p99 is set by stalls that no profile shows. Finding them needs the real number of links and ships, and each cure then had to be tried at that size.
So we borrowed the 61 machines five more times, for 700 processor hours. **Their hosts limped each time:** they withheld 10 to 20% on average, and over 50% from up to seven depots at once. These runs had 20 million keys, the full peak and a build that counts slow answers by kind.

| build | question | calm: refused; the median depot's p99, ms | in the dark |
| --- | --- | --- | --- |
| `129113bf` | Who stalls? | 0 to 1.6%; 220 to 880, and then it **collapsed**, while we also changed its settings | not reached |
| `75057f4e`: [no holds for one limping home](slowing-writers.md#one-limping-depot-stopped-the-fleet) | Does the cure hold, and does steering set the tail? | 0.8 to 4%; 730 to 1,570 | **collapsed** in the moves, twice |
| and [the shared tag not steered](floors-for-keys.md#a-range-with-many-writers-has-no-floors), and [requests kept together](keeping-requests-together.md) | Was it the needs? | 0 to 0.6%; 330 to 890 | **collapsed** |
| and [ways round limping hubs](limping-hubs.md), held requests woken by events, and syncing at full priority | Was it the futile work? | 0.7%; 490 to 720 | **collapsed** |
| `326ad9c9`: and ships leave a home that lags | Was it one lagging home? | 1.7 to 2.7%; 600 to 970 | **collapsed** |

We stopped each in the dark, so none has a final check. No checked read was wrong. In the second run's calm, these took over 64 ms:

| step | share | so |
| --- | --- | --- |
| a commit | 0.006% | The log is no cause. |
| a packet's round trip, by `ping` | 0.13%, and 13% took over 16 ms | The tunnel is slow, but not the tail. |
| a request's wait for its home's loop | 1.6% | Command threads waited 0.7 s for a processor in each second that they ran, while 30% of each host idled. |
| a request's hold at a home, for what its session has seen | 0.4% of all | Steering causes nearly all holds. Without it as many answers are late, and later. |
| a request's wait to leave its own depot | 10% | That is at the limping depots, whose clients no choice of home helps. |
| the whole way to a home and back | 25% | |

Slices of 3 ms for command threads changed nothing. Pinned threads, other priorities and sharing a loop at 50% were tried only during the first collapse, which says nothing.

**The collapse in the dark has one shape.** The moves add a quarter to depots that are nearly full. The shared tag then lags, by our reading of the backlogs, and its holders start to read ahead. That tag's requests are then held until they are refused, and its 20 homes refuse their own clients.
Each time, ships began to refuse its reads about a minute after the first move. Our probe of that lag failed, so it is not measured. Starting fewer moves at a depot that is short has not been tried.

We guessed wrong four times in turn that one thing was the cause. The collapse came about as soon without each. None of these changes has run on sound hosts.

## The full size at half of the peak, on those hosts

Commit `326ad9c9`, with 2 billion keys, 750,000 requests a second and the hot counter at 20,000. We chose half because the full peak had just collapsed on such hosts in every run. Nothing collapsed, and no answer was wrong in 372 million reads and 93 million copies of keys.
**The run failed:** a returning ship refused 330 writes, and the audit stopped when a depot had refused its `MGET`s for 60 s. So the last check of the shared tag's sums did not run either. 5.1 million requests were refused, or 0.7%.
That build's final check read a batch again if it got `OVERLOAD`, and did not count how often. A refused key now fails it again.

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges | 34.2 s | 41.3 s | 65.0 s | 68.9 s | Two whole regions took 50 s or more. Not traced: the median link was full for only 71% of its time. |
| 18 long merges | 626.3 s | 548.5 s | 732.3 s | 733.6 s | Two ships of one region. Not traced. |
| 18 light merges | 0.1 s | 3.0 s | 13.8 s | 14.1 s | One region's, which ended in the period of the freeze. |
| storing the keys, with an earlier build | | 525 s | 799 s | 1,253 s | A slower machine. It needed until 1,772 s to catch up, since nobody now waits for one home. |
| serving after the restart of all | | 8.8 s | 9.3 s | 9.5 s | no tail |
| the final check | | 483 s | 484 s | 485 s | Each batch waits for the slowest depot. |

The whole return took 1.17 times its floor, and the median long merge 0.88. The shared tag is now [rationed](a-full-line.md), and thin links compress harder than the floor does. But the load was half of the earlier run's.

| load | p50, ms | p99 | the median depot's p99 | refused | a host computed | was withheld | its cell's processors | its threads waiting for one | its disk was busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 113 | 931 | 605 | 1,933 | 47% | 20% | 2.5 | 2.2 | 41% |
| dark, while 440 copies move | 97 | 1,052 | 611 | 32,687 | 49% | 18% | 2.6 | 2.0 | 38% |
| the merge's first minute, with the failure | 243 | 2,808 | 2,261 | 477,814 | 55% | 15% | 3.2 | 4.0 | 35% |
| the rest of it | 168 | 2,036 | 1,170 | 4,546,730 | 51% | 16% | 2.8 | 2.3 | 31% |

Requests spent two thirds of their time waiting for another depot, and a third in a queue. **Half the load took nearly the processors** that the full peak did on those hosts with a hundredth of the keys: 98 against 101.
In the calm, command threads took 39% of a host's samples, the tunnel 11%, compaction 9% and cold reads 8%. That profile came a minute after a restart on freshly filled stores, so it does not show what [the change to compaction](compaction.md) gains.

The storm's clock takes a refused read for a missing key. By the probes, that made some heavy merges of the earlier full run look 10 s longer than they were. We left the clock as it is.

## Was it the hosts or the code?

Three of four earlier runs on limping hosts got through the moves, and none of the next five. No build since had run on sound hosts. So the collapse might have been a regression, which only the same 61 machines could show.
**On sounder hosts the same code holds.** We did not run the older build beside it on limping ones, so a regression there is not ruled out. These runs had the full peak and 20 million keys.

| build | withheld: the mean depot; the worst | refused in the calm | in the dark | end |
| --- | --- | --- | --- | --- |
| `ab7d0e96` | 10%; 28% | none | none refused; 440 copies moved in 29 s | All 60 merges ended in time. **It failed its final check,** see below. |
| `d9ad82c9` | 15%; 66% | 1.4% | **collapsed:** 13% refused after 30 s, and 31% after 70 | stopped |
| with [later takeovers](alternatives/takeover.patch) | 19%; 55% | 3.6% | **collapsed:** 7% after 30 s, and 13% after 60 | stopped |

Before the second we stored a billion keys on its machines for two minutes, and stopped, since their slowest would have used up our time.

### The run that held

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges | 34.2 s | 36.5 s | 38.1 s | 38.8 s | no tail: the links were full for 96% of the time |
| 18 long merges | 126.5 s | 112.9 s | 120.6 s | 126.0 s | Not traced. The links carried 0.84 times the floor's bytes. |
| 18 light merges | 0.1 s | 2.3 s | 2.6 s | 2.7 s | no tail |
| serving after the restart of all | | 5.5 s | 5.9 s | 6.1 s | no tail |
| the final check | | 66.6 s | 67.7 s | 157.4 s | More work: a few hosts read the ships' million held keys. |

| load | p50, ms | p99 | the median depot's p99 | refused | a host computed | was withheld | its cell's processors | its threads waiting for one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 18 | 174 | 154 | 0 | 50% | 8% | 2.2 | 1.0 |
| dark, while 440 copies move | 44 | 541 | 312 | 0 | 54% | 9% | 2.7 | 1.7 |
| the merge's first minute, with the failure | 173 | 1,798 | 1,398 | 176,124 | 58% | 9% | 3.1 | 2.7 |
| the rest of it | 76 | 1,572 | 664 | 404,735 | 54% | 11% | 2.6 | 1.7 |

That is 0.2% refused, none of it forbidden. Five depots lost 26 to 31% of their time during the merge, and their own clients had 88% of those refusals. A request cost a depot 76 µs in the calm, against 100 before on other machines.

No read was wrong of 169 million, and the audit and the shared tag's sums passed. But the final check counted 1,541 of 47 million copies as wrong. All twelve that it printed were its own reads, refused by one depot, and it did not say whether the others were.
It had 1,280 connections to each depot. It now has 320, and smaller batches. A refused key still fails it, but it looks at such keys once more and reports how many were still wrong.

### What the collapses showed

- **The first takeover of the shared tag cuts up its knowledge.** At each of its homes that went from 6 to over 20 kB within ten seconds, and stayed so. An old home merges its fetched keys one by one as it leaves, and the cuts heal only when the slowest writer's lag has passed.
  Words then took 14% of those hosts, and the checks of held requests 8%. Depots that were no home of the tag and did not limp refused almost nothing.
- **So we let a new home of a wide range take over only once it keeps up,** or after 60 s. Knowledge then stayed near 8 kB, and the first minute refused about half as much, on worse hosts. But it did not end the collapse, so it is not in the product.
- **The lag is a standstill.** A ship on each host wrote the time to the tag and read the others'. In the first seconds of the dark that took 2 to 3 s. From about 15 s on, two of three ships that we looked at got nothing new of most writers for 25 to 40 s.
  Two sound homes spent 1.2 and 1.9 processors on syncing, against 0.3 in the calm. We take them for hubs with many new homes and ways round. What starves those links was not traced: that is where to go on.
  By reading, a span that drops out of history becomes a backlog. It then shares two turns with all moves, and waits with them while the store compacts, which it does three times as much during moves.

Our probe was wrong twice more. It first asked one ship from every host, and so showed no lag. Its writes then kept the cells from being level, so the storm waited for it, which cost 40 processor hours.

## Does a busy range's longer window end the collapse?

The simulator then found [two causes of such a lag](limping-hubs.md). Whether their cures hold among 240 ships and hosts that limp is again a question for the 61 machines, and so is the final check.

**The storm passed,** with both cures on top of `0ac28fae`, the full peak and 20 million keys. None of 176 million reads and 48 million copies was wrong, no batch of the check broke off, and the audit read every stored key.
**But it does not answer the first question:** these hosts withheld only 3 to 8%. Their processors were an older kind, and a request cost 93 µs on them.

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges | 34.0 s | 37.6 s | 42.6 s | 42.8 s | Four missed their aim, by under half a second. Not traced: the links were full for 95% of the time. |
| 18 long merges | 126.5 s | 111.0 s | 121.8 s | 121.9 s | Not traced. |
| 18 light merges | 0.1 s | 2.7 s | 3.1 s | 3.5 s | no tail |
| serving after the restart of all | | 3.7 s | 4.3 s | 4.9 s | no tail |
| the final check | | 67.1 s | 69.7 s | 186.2 s | More work, as before. |

| load | p50, ms | p99 | the median depot's p99 | refused | a host computed | was withheld | its cell's processors | its threads waiting for one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 61 | 602 | 366 | 0 | 56% | 8% | 2.7 | 1.6 |
| dark, while 440 copies move | 71 | 590 | 379 | 23,970 | 62% | 5% | 3.2 | 2.0 |
| the merge's first minute, with the failure | 304 | 3,596 | 3,328 | 1,952,125 | 66% | 4% | 3.6 | 2.9 |
| the rest of it | 79 | 952 | 476 | 291,828 | 62% | 3% | 3.1 | 1.8 |

That first minute refused eleven times as much as the run before. We blame the processors, but one run each cannot clear the cures.
Sound depots refused their own clients in the first ten seconds. Those that refused most spent a processor on packing backlogs, while their command threads waited as long as they ran and a quarter of the host idled.
So the next thing to try is less packing at a depot whose commands wait. These four borrowings took 285 processor hours.

The storm's tenth then passed on one machine, with `5edbc47a`. A run just before it had been confined to five processors by mistake. It refused most requests from the calm on, gave no wrong answer, and stopped in the dark.

## The manual's table for 0.8.0

40 core cells had a machine each, and 240 field cells shared 20. The machines are virtual ones with 8 processors, of which the load and the network take two, and each run had other ones. The builds had frame pointers and no profile.
The first two runs had `--keys 20000000 --long 120s`, and builds from just before 0.8.0. The last two are of earlier commits on the way to it.

| | aim | slower processors | `ab7d0e96`, faster ones | 2 billion keys, `7710ff91` | the same at half of the peak, `326ad9c9` |
| --- | --- | --- | --- | --- | --- |
| the time that hosts withheld | | 3 to 8% | 8 to 11% | 1 to 2% | 15 to 20% |
| the run | passes | **passed** | **failed** | **failed** | **failed** |
| wrong answers in checked reads | none | none in 176 million | none in 169 million | none in 744 million | none in 372 million |
| the final check of every changed key | passes | passed, for 48 million copies | 1,541 of 47 million failed; those that it printed were refusals | did not end: its reads were refused | passed, for 93 million |
| the audit of the stored keys | passes | passed | passed | not reached | stopped: its reads were refused |
| heavy merges, with a floor of 34 s | 42.5 s | 33 to 43 s | 34 to 39 s | 32 to 59 s | 30 to 69 s |
| long merges | 1.1 × floor + 5 s | 108 to 122 s for a floor of 127 | 111 to 126 s for 127 | 663 to 750 s for 629 | 480 to 734 s for 626 |
| merges within that aim | 60 | 56 | 60 | 45 | 40 |
| refused | under 0.01% | 0.75% | 0.2% | 1.0% | 0.7% |
| refused by a ship that may not | none | none | none | none | 330 |
| the median depot's p99: calm; in moves; beside the failure | 25; 50; 250 | 366; 379; 3,328 | 154; 312; 1,398 | 328; 602; 3,213 | 605; 611; 2,261 |
| a depot's mean processors: calm; merging | 4 | 2.7; 3.6 | 2.2; 3.1 | 3.7; 4.3 | 2.5; 3.2 |
