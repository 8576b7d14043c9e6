# The main job at its full size, after the speed work

## The question for many machines

Does the full storm now keep every increment, and what do the cheaper cold reads, forwarding and syncing gain there? 0.8.0 lost increments only at this size, and its tenth never did.
The homes of the shared tag depend on all 240 ships and 40 depots, and the cold reads on 2 billion keys. So it takes the same 61 machines as [that run](the-full-storm-of-0.8.0.md).

## The run

**It passed every check, the shared tag's sums too, with the load on to the last merge.** It misses the other aims.

This is one run of `cellmesh storm --steps calm,storm,audit`: 280 cells, 2 billion keys, 1.5 million requests a second. The program was a plain release of `63570d7a` with `04e76704` and `4c74f895`, so it lacks the later fixes of ticks, deadlines and full disks.
We started 66 virtual machines of 8 processors, and had each compute for 12 s. Five of the slowest were left out, and a sixth took the joining cell's idle place. 0.8.0's run had no such choice.
Hosts withheld 2 to 4% from the median depot, and up to 39% from single ones. The second run below had the same machines and disks.

| | aim | 0.8.0 | now |
| --- | --- | --- | --- |
| every check | passes | lost increments | **passed** |
| refused: calm; in the moves; in the merge's first minute | 0; 0.01%; 0.1% | 6%; 13%; 20% | 1.0%; 2.5%; 1.7% |
| merges within 1.1 × floor + 5 s | 60 | 36, and the load was stopped | 55 |
| an answered request's cost in the calm | 70 µs | 146 | 106, and 97 in the second run |
| the most at the core | 2.2 million a second | 1.1 | 1.6 |
| the median depot's p99: calm; the merge's first minute | 50; 500 ms | 3,600; 5,900 | 609; 3,154 |

None of 495 million reads under load was wrong, and no refusal was forbidden. The final check read 115 million copies of changed keys, and the audit 47 million stored keys. The hot counter's 12.4 million increments were exact.

**This does not say what the changes gained.** Each column is one run on other machines, and [the yardstick](the-yardstick.md), which has the same ones for all, shows no gain. 0.8.0's cost also includes the work of refusing.
An earlier build of 0.8.0 [refused 0.1% in the calm](where-the-time-goes.md#the-full-size) on sound hosts, at 125 µs. The reader threads are the one clear change: they took 11% of a host, and now take 0.04 of a processor.

## Where the time went

A merge's limit is its floor: the last value of each changed item, compressed by zstd, over its link's rate.

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges | 34.1 s | 36.9 s | 40.6 s | 56.2 s | Waiting: two ships of one region had idle lines for 19 and 24 s. Not traced. |
| 18 light merges | 0.1 s | 2.7 s | 6.1 s | 6.6 s | Three were over 5 s. Not traced. |
| 18 long merges | 625 s | 482 s | 496 s | 498 s | No tail. Links compress harder than the floor does, and carried 0.75 of its bytes. |
| storing the keys | | 421 s | 539 s | 675 s | One depot, which then needed nearly 200 s more to merge its backlog. |
| moving 440 copies in the dark | | | | 49 s | Only the whole was timed. |
| serving after the restart of all | | 14.5 s | 15.6 s | 15.8 s | no tail |
| the final check | | 60 s | 62 s | 179 s | More work, at a host of ships. |

So **the median heavy merge took 1.08 times its floor, and the slowest 1.65.** The median heavy link was full for 95% of its merge, and the median long one for 99%. These are means of the 40 depots' hosts:

| load | refused | p50; p99, ms | computing; withheld | the cell's processors | its threads waiting for one | disk busy | sent, MB/s | requests waited in a queue; for a link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 1.0% | 106; 1,747 | 56%; 8% | 3.1 | 1.3 | 30% | 38 | 35%; 65% |
| dark, with the moves | 2.5% | 287; 2,570 | 65%; 6% | 3.8 | 2.0 | 29% | 40 | 38%; 62% |
| the merge's first minute, with the failure | 1.7% | 278; 3,400 | 64%; 5% | 3.6 | 2.2 | 26% | 41 | 48%; 51% |
| the other eight minutes | 0.27% | 147; 1,441 | 62%; 5% | 3.4 | 1.5 | 24% | 39 | 31%; 69% |

These are processors at the mean depot, by each thread's own count. They lack threads that ended between two looks.

| threads | calm | moves | the merge's first minute |
| --- | --- | --- | --- |
| commands | 1.86 | 2.02 | 1.97 |
| sync and replication | 0.49 | 0.65 | 0.58 |
| compaction and flushes | 0.23 | 0.48 | about 0.2 |
| log and write-back | 0.28 | 0.25 | 0.24 |
| packing backlogs | 0.02 | 0.08 | 0.27 |
| readers | 0.04 | under 0.05 | under 0.05 |

## Beyond the peak

A second run had `--steps calm,most`, and passed every check too. Each row is 10 or 20 s.

| load | a second | refused | p50; p99, ms | the core's processors | µs for an answer |
| --- | --- | --- | --- | --- | --- |
| the peak | 1.5 million | none | 35; 268 | 114 | 97 |
| the peak, straight to the homes | 1.5 million | none | 87; 1,251 | 90 | 78 |
| twice the peak | 3.0 million | 15% | 1,252; 3,770 | 156 | 74 |
| the same, straight to the homes | 3.0 million | 14% | 319; 3,707 | 136 | 64 |
| the depots alone, as fast as they answer | **1.6 million** | none | 44; 156 | 125 | 77 |
| the same, straight to the homes | 2.2 million | 0.6% | 16; 1,133 | 110 | 49 |

At twice the peak the depots answered about 2.1 million a second, where 0.8.0's had answered 1.25.

## What stands in the way

- **The command threads take 60% of a depot,** or 63 µs a request, where [about 6 is the least](looking-on-the-beat.md). No function of ours has 2% of them. Halving that needs fewer steps and copies for a forwarded request, and tuning has not done it.
  Sending requests straight to the homes saves a fifth of a depot.
- **A few depots set the tail.** The three slowest of the first calm had lost 19 to 39% of their time, and their own clients had a p99 of over 2 s. No choice of home helps those clients.
  In the moves and the merge, some of the slowest had sound hosts and used 4 to 5.4 processors. We take those for homes of the shared tag. The balancer does not spare them other work for that.
- **A home that has fallen behind catches up on two threads.** That one's `sync` threads used 1.7 processors and its compactions 2.1, while over 40% of its machine idled. That is one look of 3 s.
- **Cluster clients** were not refused at the peak this time, but their p99 is five times that of the ordinary port. They cannot be steered round a slow home. That was not traced further.
- **Packing backlogs is unchanged:** [without PPMd, fewer merges met their floor](a-late-crowd.md). So are compaction and [the pages that go back and forth](pages-that-go-back-and-forth.md).

The two runs took 332 processor hours.
