# What a request costs a depot behind the command

**Problem.** A depot should spend 25 µs on a request of the relief mix, and spent 88. Below is one profile of six depots in the calm of a storm, at 150,000 requests a second.
All figures are from `quick` builds on a crowded machine, so trust the shares and the pairs. The floors are estimates.

| stage | share | µs | floor, µs |
| --- | --- | --- | --- |
| clients, forwarding and their packets | 49% | 43 | 11 |
| commands, with their locks and lookups | 11% | 10 | 2 |
| publishing, packing, unpacking and merging | 16% | 14 | 2 |
| compactions and flushes | 8% | 7 | 1 |
| commands' cold reads | 5% | 4.5 | 2 |
| write-back | 5% | 4 | 1 |
| commits | 4% | 3.6 | 1 |

**The aim is missed, and no change to storage can reach it.** Apart from compaction, no function in these stages has over 1.5%. Most wait for memory: a lookup takes five cache misses in a row.

## What was changed

| change | gain |
| --- | --- |
| [Fewer compactions](compaction.md#small-flushes-and-dropped-ranges) | In 38 s of the mix beside 6 million keys, 9.5% of the time became 0.5%. That stretch had no rewrite; in the long run they come 0.4 times as often. |
| A busy cell with room keeps freed pages for a minute, also pieces of 32 MiB and more | Page faults went from 6.6% to 5.9% while the cache still grew. |
| A depot's beats grow from 25 to 75 ms while they take over 2% of a processor | 146 to 138 µs among six cells at 10,000 a second. A second, shorter pair gave 145 and 143. Other homes then show a write up to three times as late. |
| Windows that are full of cold keys are merged [past the cache](merging-past-the-cache.md) | Nothing by itself: such bundles overlap, and searching them took a tenth of the time. |
| and each bundle has a sieve of its positions | That search fell to 3%. With all these rows, storing 5 million keys at three homes took 167 s of processor time in place of 220. |
| Unstored notes are found by hash, sorted only when listed, and written with no lock held. An absent one is asked of the store once | `MESH ONCE … INCR` over 32 keys went from 88 and 101 µs to 53 and 57, and from 18,000 a second to 31,000 and 49,000. A plain `INCR` takes 5 µs. |
| A counter is read once to tell that its deadline covers it | That was 8% of an `INCR` under a deadline, which is within the noise of our runs. That `INCR` still costs twice a plain one, and `EXPIRE` 2.3 times. |
| Up to three compactions at once on four threads, while files pile up | With one, all 40 depots stalled on 26 unsorted files while they stored 2 billion keys. Not timed since. |
| Compactions have a lower priority | After that load they took up to 30% of a depot that was short of processors. Not timed since. |

## What did not help

| idea | outcome |
| --- | --- |
| [Shipping the log](shipping-the-log.md) | Taken out. |
| [Backing 64 MiB of free memory ahead of its use](alternatives/backing-pages-ahead.patch), so that no command waits for a fresh huge page | The allocator took its small pages from elsewhere, and commands' faults stayed at 0.5%. |
| Merging and packing all calm windows on the beat's own thread | 4% less in one pair. Not kept, since a `WAIT` would stand behind a whole beat's work. |

**Left.** A token is four notes, and three lookups in the store. A `SET` of a cold key reads the large value that it replaces. `EXPIRE` decodes its key's deadlines four times.
