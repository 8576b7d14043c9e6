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

## The overruns that were left

We blamed the remaining spikes on building a large key's index. A heap profile and a trace of the resident size showed otherwise.

| overrun, MiB | cause | cure |
| --- | --- | --- |
| 146 of 128, at the first `HLEN` | A scan caches a key of up to 4,096 units, which may be megabytes, yet evicted only as much as a `GET` does. | A use evicts in proportion to what it added, and a scan caches no key above a 16th of the cache. |
| 70 of 64, under 4 KB `SET`s | 16 MiB of requests had been read, only to wait for the disk. | While writes wait, they are left in their sockets. |
| 243 of 204, three homes overloaded | One message of fetched keys was bounded by the link's rate alone, and took 70 MB decoded. | Its size is capped, but the peak is still 247: queued messages, and fetched keys that spill to the log together, now make it. |
| 146 of 128, the same | Links had an eighth of the whole budget, which a small one cannot spare. | They get at most a quarter of what scales. |

Unmapping the program's code under pressure was tried too. Most of it was back within seconds, so it took 7 MiB off the
count, and it frees no memory.

## What is not bounded

`DEL` of a hash of 2 million incremented fields took a cell with 256 MiB to 2.1 GiB. Each removed number must leave a stub, and
a cut for each other writer's run, and all are one write.

| option | flaw |
| --- | --- |
| delete in pieces | A crash, or a forwarded request that is given up, leaves half a `DEL`. |
| one stub for the key | Cuts hold each run's total, so they cannot be shared, and after a restart every run is another writer's. |
| hide the key, and delete behind that | Merges change the totals that the cuts must record, so they would have to wait, also across a restart. Sound, but not built. |
| refuse | The key could not be deleted even where the machine has the memory. |

We built "refuse" for a while, with the other commands that do not fit. A hash of 500,000 counters, which a cell with 256 MiB had
taken without complaint, could then not be deleted there, and a program that worked with 0.2.0 got `OOM`. So a deletion now takes
what it needs, and the cache gives way: that `DEL` peaks at 362 MiB. The rest of the command or transaction is still counted and
can be refused. This is a known overrun, until "hide the key" is built.

## Where a small cell's peak comes from

`growth::commands_that_would_not_fit_in_memory_are_refused_and_change_nothing` has passed 256 MiB on busy machines. Its steps were run three times by a script that took the peak of each apart.
The refused `RENAME` and `COPY` reached only 158 to 172 MiB. The peak of 204 to 211 MiB came with the test's own set-up, 400,000 counters and 200 MB of large values, or with the `MGET` right after it.
About 42 MiB of that is code. The peak is where the cell starts to give pages back, so an overrun is probably freed pages that gather between two of its looks. None was seen in those runs, so that is not proven.

Mapping the code in huge pages then made 15 MiB more of it resident. With four of that test at once on five cores, the depot's peaks were:

| | runs | mean, MiB | worst |
| --- | --- | --- | --- |
| before | 4 | 265 | 309 |
| up to 24 MiB less for the caches, and a look that expects more growth | 8 | 242 | 280 |
| and a command that takes much memory gives pages back itself | 12 | 230 | 260 |

So one run in twelve still overran. Values of 2 MB reach 236 to 247 MiB even if every freed page goes back at once, so the rest is memory in use.

A heap profile at the peak showed the link to the ship with up to 81 MiB, where its share is 26. Its tail and its oversize frames each took a whole share,
and each frame's buffer had doubled to make room for its header. The log's spare buffers held 8 MiB or more. Four at once on five cores again, on a machine whose other load varied:

| | runs | mean, MiB | worst |
| --- | --- | --- | --- |
| oversize frames get half of the share and the tail the rest, and their buffers fit | 4 | 228 | 234 |
| the same, on cores so busy that a run took up to three times as long | 16 | 232 | 252 |
| and the log's spare buffers are bounded together | 12 | 223 | 233 |
| and for a second after a large value, a cell keeps no freed pages within three margins of its budget | 8 | 216 | 227 |

What these cost in speed under large values was not measured. Giving back only freed pieces of 1 MiB or more gained nothing at the depot (224 in 12 runs), nor did three other options of the allocator.

A redis-py pipeline of such values is read on until a quarter of the budget is buffered, and that buffer may then double. The test's client does not take that path, and it is unchanged.

## Each thread's empty pages

A backlog of 7.5 million counters took a busy depot to 261 MiB of 256, with its key cache down to 7. We took that for a regression, and suspected the journals' marks and the lists for reading ahead.
A sampling allocator put those at 10 MiB each. A walk over the allocator's pages then showed that only a third of the heap was in use:

| MiB, at a depot with 40 threads | resident | in use | in pages that are wholly empty |
| --- | --- | --- | --- |
| blocks of up to 10 KiB | 60 | 21 | 11 |
| blocks of 10 to 80 KiB | 58 | 6 | 35 |
| larger ones | 17 | 20, not all touched | 0 |

Each thread keeps a page for each size that it has used, of 512 KiB for the middle ones. A purge frees only the pages of the thread that asks for it, and that was always the same one.
So the peak follows the number of threads, and a crowded machine starts more spare ones. Near the budget, each thread that lives long now frees its empty pages ten times a second, before it waits.

| one run each, on three cores of a busy machine | peaks of four depots, MiB | what they read from the disk, MB |
| --- | --- | --- |
| before | 240 to 261 | 4,460 |
| after | 233 to 237 | 1,000 |

That row tidied within two margins of the budget, which a depot of 4 GiB is in for good, and a shorter pair of runs put the price at about 8% of the processor time.
So it now begins at a margin and a quarter, and at 128 MiB at most. With 6 million counters the peaks were then 224 to 232 MiB, against 234 to 239 with no tidying, in the same time.

They probably read less since their page cache has what they leave. The program's code is 52 to 61 MiB of each peak in these quick builds.
The bystanders' slow answers were no stall of the store. Five cells filled the three cores, and the load times each request from when it was due, on 32 connections.
So once an answer takes 32 ms on average, the queue grows in the load itself: its p99 was 0.2 s, 1.6 s, and 18 s with other work on those cores.
