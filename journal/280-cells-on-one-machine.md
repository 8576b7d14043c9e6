# 280 cells on one machine

**Problem.** All 280 cells of 0.5.1, at a hundredth of the peak load, filled 32 cores. They refused thousands of requests while slots moved, four in five in the merge, and gave some old values.
`docs/performance/scale.md` has the command, and the latest result. Each row here is one run, and shared the machine with compilers and tests unless it says otherwise.

| build | cores in the calm | how far it came | what limited it |
| --- | --- | --- | --- |
| quick, with the fixes of freshness only | 19 | `BEHIND` on the shared tag even in the calm | That tag's first home, which relayed for all, took 1.1 cores. |
| quick, with replication on a beat, cheap vectors and short polls of the mesh | 21 | No split ended within a minute. | [The voters' file](raft-identity-and-silence.md#many-changes-at-once). |
| quick, with that mended and a tree of homes, on tmpfs | 19 | The moves did not end, and the shared tag was refused throughout. | Runs of moves kept renewing lost words. |
| release, with that mended | 16 to 19 | No refusal in the calm or in 440 moves, and 1,060 in the merge's first 40 s. Then a third of all requests. | See below. |
| release, with a balancer that waits, and nothing else running | 14 to 17 | The same until the return. Then a tenth to a half of all requests were refused, and 41 merges ended in nine minutes. | [Late words](cheap-words.md), which took 26% of the machine. |
| the same code, quick, beside compilers | 18 | Four in five requests refused in the merge, and **8 old values**, at least one at a ship whose links to starved homes kept ending. | Words and fetches took up to 41%. |
| quick, with [numbered doubts](newest-doubt-wins.md) | 19 | It collapsed in the dark. | Words, fetches and the mesh grew with the lag. |
| nearly a release, with rests for all three | 14 | Half of the moves stalled, and four depots [lost payloads](bugs/merges-17-a-payload-is-adopted-before-it-is-stored.md). | [The mesh's rests](the-mesh-on-a-beat.md), and [throttled writes](one-sync-a-commit.md). |
| release of `c4af8b9b`, with nothing else running | 12 | **To the end**, with 42 refusals and every key right. | Processors, in the first half minute of the merge. |

Runs beside compilers showed what grows under lag, but not whether the storm holds: those took a third of the machine even at a lower priority.

## The calm's cost did not fall with its parts

We had guessed that removing the hot spots would show in the total. The mesh fell by about a fifth and reading ahead by two thirds, and the total hardly moved: each stage
runs as soon as it has one item, so time that one frees is spent on smaller batches in the others. The profile is flat. At a depot, links take 23%, sync 16%, the mesh 16% and sessions 13%.
The machine sends 118,000 TCP segments a second for 17,000 requests, and 280 processes share one cache, so every wake-up starts cold. Only fewer messages and fewer wake-ups can reach 6 cores.

## What is left

Heavy merges take two to three times their floor, and p99 is over a second in the merge. At five times the load, field cells take 14 cores in the calm, and the machine is full. [What a ship costs](a-quiet-cell.md) has its profile.

Not built:

- An operator's moves all start at once. Only the balancer's are limited.
