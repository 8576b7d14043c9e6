# 280 cells on one machine

**Problem.** All 280 cells of 0.5.1, at a hundredth of the peak load, filled 32 cores. They refused thousands of requests while slots moved, four in five in the merge, and gave some old values.
`docs/performance/scale.md` has the command, and the latest result. Each row here is one run, and all but the last shared the machine with compilers and tests.

| build | cores in the calm | how far it came | what limited it |
| --- | --- | --- | --- |
| quick, with the fixes of freshness only | 19 | `BEHIND` on the shared tag even in the calm | That tag's first home, which relayed for all, took 1.1 cores. |
| quick, with replication on a beat, cheap vectors and short polls of the mesh | 21 | No split ended within a minute. | [The voters' file](raft-identity-and-silence.md#many-changes-at-once). |
| quick, with that mended and a tree of homes, on tmpfs | 19 | The moves did not end, and the shared tag was refused throughout. | Runs of moves kept renewing lost words. |
| release, with that mended | 16 to 19 | No refusal in the calm or in 440 moves, and 1,060 in the merge's first 40 s. Then a third of all requests. | See below. |
| release, with a balancer that waits, and nothing else running | 14 to 17 | The same until the return. Then a tenth to a half of all requests were refused, and 41 merges ended in nine minutes. | [Late words](cheap-words.md), which took 26% of the machine. |

No run gave a wrong value. None reached the final check of every key, but the first, which had only a calm.

## The calm's cost did not fall with its parts

We had guessed that removing the hot spots would show in the total. The mesh fell by about a fifth and reading ahead by two thirds, and the total hardly moved: each stage
runs as soon as it has one item, so time that one frees is spent on smaller batches in the others. The profile is flat. At a depot, links take 23%, sync 16%, the mesh 16% and sessions 13%.
The machine sends 118,000 TCP segments a second for 17,000 requests, and 280 processes share one cache, so every wake-up starts cold. Only fewer messages and fewer wake-ups can reach 6 cores.

## What is left of the collapse

It begins 25 to 45 s after the return, on the tag that all ships hold. The machine is full by then, and threads wait up to 20 times as long as they run. Words and fetches take 30 to 37% of all time, links between depots
lag, and reads of that tag wait. The balancer had 56 slots moving, and [now waits](balancer.md#not-in-a-storm). That alone did not help.

Not built:

- Each version of the map has every ship hash the whole map and plan all holders' homes again. Ships could hear less often of versions that do not concern them.
- A depot derives the whole fleet's state up to five times a second, which is 6% of its time.
- An operator's moves all start at once. Only the balancer's are limited.
