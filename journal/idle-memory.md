# Most of an idle cell is its own code

## Problem

An idle cell may take 40 MB. The first one that served took 41 MB on 32 cores, of which only 12 MB was data. The rest was
the program: Linux maps a file in large pieces, so 24 of its 25 MB of code counted as resident, used or not.

## What was tried

Resident size of a core cell of `cellmesh up`. The program grew meanwhile, so read each row against its own baseline.

| change | effect | kept |
| --- | --- | --- |
| 8 runtime threads instead of 32, as clients and syncing have their own | 41.2 to 38.7 MB | yes |
| One codegen unit, and crates off the data path optimised for size | 41.6 to 37.3 MB | yes |
| Fat link-time optimisation on top | about 1 MB less, and a 4-minute build | no |
| A bounded blocking pool whose threads end after 0.5 s, 4 runtime threads, and none kept for rare storage steps | 41.9 to 38.4 MB, and 37 to 23 threads, with the last change to the pool and the runtime | yes |
| Freeing the buffers of idle links | none that we could measure at 80 links | yes, since it bounds what a burst leaves behind |

A second program for the drill and the other checkers would save a few more megabytes of shared pages, at the price of two
things to install.

## The surprise

With 112 cells, a core cell had 87 MB of data, and with 280 its share was 151 MB. With mimalloc told to purge at once the
first fell to 27 MB: most was garbage from forming the map, which the allocator gives back only while it is in use.
Purging at once costs a system call for each freed page under load, so the cell prompts it every few seconds instead,
which leaves 32 MB.

## Threads

1,000 cells on one machine ran out of process ids. An idle cell with `--threads 1` had 23 threads, and each link with work
added two, since tokio's blocking pool has no useful bound and wakes its threads in turn, so that none ever times out.
It now has 13. Bounding the pool had one trap: name lookups run there too, and a dark cell's dead name server would have
held all of it. They get threads of their own.
