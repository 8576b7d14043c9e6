# What a ship costs

**Problem.** With 75,000 requests a second and a counter that takes 20,000 more, 240 ships used 14 of a machine's 32 processors, and the storm collapsed. We suspected the tag that they all hold, since each gets 200 writers' shares every second.

**That guess was wrong.** A ship takes 116 writes and 62 reads a second, each of them alone.

| a ship's threads, 48 ships on five processors | ms a second | wake-ups a second | the least, ms |
| --- | --- | --- | --- |
| the log | 18.0 | 591 | 17.5, at 151 µs in the kernel for each commit |
| commands | 17.3 | 343 | about 2 with warm caches |
| merging and sending, the shared tag included | 1.4 | 9 | |
| all others | 6.1 | 119 | |

Among 280 cells, merging and sending were an eighth. So the cost is one commit for each write, and cold caches at each wake-up. [Spacing commits](spacing-commits.md#a-trickle-of-writes-on-a-crowded-machine) deals with the first.

## Code in huge pages

Functions of three instructions took half a microsecond, although every process shares their bytes. Each process has page tables of its own, and a request walks them for every page of code that it touches.

| in huge pages, for half of the ships in one run | a ship's time | its commands' | memory |
| --- | --- | --- | --- |
| the heap | 2 to 3% less | 2 to 4% less | 40 MB more for each cell |
| **code and constants (chosen)** | 8% less | 11 to 12% less | 5 to 7 MB more counts as resident at a ship and 14 at an idle cell, all of it shared |

A cell with at least 192 MiB asks for that as it starts. It needs Linux 6.1 and a file system that can cache in huge pages. Elsewhere nothing changes.

## Versions of the map

For each diff a ship hashes the whole map, plans all holders' homes and looks at all its routes. While slots moved, that took 1.1 processors among 240 ships. A ship now hears 2.5 times less often of versions that change none of
its own ranges: every 1.4 s among 280 cells. The gain was not timed by itself.

## Windows that passed for backlogs

A window that weighed 32 KB asked what the peer had of its documents, even if it held one among 200 counters' shares. While it waited for the answer, both ends treated the link as having a backlog, with a task and a worker of its
own. That was the way of 86% of the ships' merging. A link that keeps up now asks only if the large values themselves come to 32 KB, and to an eighth of the window. The gain in processor time was not timed by itself.

## The homes of a tag that all ships write

At full size, 240 ships add to 100 counters 35,000 times a second. Each window to each ship then has some 14,000 shares, and the tag's ten homes ran out of processors.

- While a home's windows to field cells weigh over 12 MB a second in all, those over 64 KB stay open for 2 s instead of 1 s, and are confirmed at once. A share that changes in both seconds crosses once.
  Longer windows would coalesce more, but what is unconfirmed after 2.5 s has to be announced, and announcing took a tenth of such a home.
- Naming a share searched, and then shifted, a list of 240 names. Now only bytes are shifted, and 32 hashes are compared at once. The bytes on the wire are the same.
- Two vectors that name the same actors are joined chunk by chunk.

These were chosen from a profile of the collapse, and were not timed one by one.

## Not built

| option | why not |
| --- | --- |
| One encoding of the shared tag for all links | Making, encoding and compressing windows took 0.9 of 21 processors at the heavy load, on all links together. Each link's stream names actors, parts and numbers by what it has carried before, and leaves out its own ship's writes. A block that stands alone would have to spell those out, on the links whose bytes are dear. |
| Committing on the client's own thread | It spares two of a write's seven wake-ups, and makes reads wait for the disk. |
