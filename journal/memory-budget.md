# The budget is kept by what the kernel counts

## Problem

Each part of a cell kept to its own share, and the process still overran `--memory`: 196 MiB of 128 under `HSET`, 217 under
the mix on three homes, and 1,249 of 1,024 in a long backlog. The allocator's own counts showed 73 MiB in use at a moment
when the process had 178. The rest was pages that were free or nearly so.

## Options

Peak MiB with `--memory 128MiB` under `HSET`, one run each on a busy machine.

| change | peak | verdict |
| --- | --- | --- |
| none | 219 | |
| Force the allocator to purge when near the budget | 178 to 193 | Far less than expected; see below. |
| and let a freeing thread adopt the page | 141 | It added nothing once the next row was in. |
| and purge pieces of 64 KiB | 143 | Kept, while huge pages are off. |
| Purge at every free | 134 | A third slower, also far from the budget. |
| One thread instead of four | 118 | Kept as a default: one thread for each 30 MiB. |

mimalloc by default purges only whole 2 MiB pieces, so as not to split huge pages, even in a process that has switched
those off. That was the surprise, and the largest part.

## Decision

The publishing thread reads the resident size every 10 ms. Near the budget it purges, and if that is not enough it
switches huge pages off and shrinks the key cache, quickly down and slowly up. That covers every consumer, also those
that nobody has counted. At first it purged at every look, which with the page faults after it took 8% of a machine
in a storm. Now it does so four times a second, unless half the margin is gone too.

The code and an empty cell are 35 MiB, and 256 connections with pipelines of 4 KB values hold 16 more. So a budget under
64 MiB is refused. Refusing all under 256 MiB would have been simpler, but many cells on one machine need small budgets.

The first version looked only after writes. A run that held 224 of 256 MiB under `HSET` then went to 281 in the reads that
checked it, so it now looks while the size grows for any reason.

That did not end those spikes: one command builds a large key's index faster than any look can answer, and still takes
128 MiB to 146 for a moment. It would have to be built in pieces.
