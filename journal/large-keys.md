# Large keys: stored indexes and packed rows

## Problem

With indexes in memory alone, the first `SCARD`, `HSCAN`, `ZRANK` or `EDGE.IN` on 5 million members took 3.5 to 6.4 s, and
`DEL` up to 6.2 s, with the key locked. A decoded member takes over 200 B, so with the default memory most lookups read
RocksDB: 50,000 a second, 20 to 30 times the pipelined cost at 1,000 members.

## Where the index lives

| option | why not, or why |
| --- | --- |
| replicated units | Every cell would write its own counts, and they would conflict. |
| a counted tree of pages in the store | A random `ZADD` rewrites two pages of 2 KB. Reasoned, not built. |
| built in the background at first use | The first answer still waits for it. |
| a row for each entry, and a row with the count of each 128 (chosen) | Entries are written blind. Memory holds the counts, and reads a bucket when a rank falls in it. |

The replica still knows no types. It is given one function from a unit to some tally bits and byte strings, and keeps
their sums and order, in merges and replays too. Only keys of 32,768 units pay, or [down to 4,096](bugs/moves-3-a-depot-stalls-while-slots-arrive.md) with a cache of under 32 MiB. Building the index as a key crosses that
size takes some tens of milliseconds, and a threshold of a million would have made it a second. The rows lie beyond the
ring in the same table, so sweeps and salvage never see them, and a key without them simply gets them again.

A merge does not know the closings, which can change a number's worth. The index is therefore kept as if there were none.
Only a unit with a fold can differ, so those have entries, and are checked once for each set of closings.

## What `ZADD` pays

Thousands a second, 16 deep, random scores, on 4 cores of an AMD EPYC virtual machine:

| | 100,000 members | 1 million |
| --- | --- | --- |
| no stored index (0.1.0), and no rank asked for | 476, 518 | 371, 364 |
| the order updated at each write (commit fc9a066) | 151, 213 | 131, 168 |
| updated when it is read or written, once for each member, sorted (chosen) | 465, 415 | 323, 291 |

The first design was a surprise: the search was cheap, but each write made two rows, where a member that is written ten
times between write-backs had made one. What is left is the price of the first rank.

## Lookups

No tuning brings a RocksDB read within three times a pipelined lookup in memory, so the members had to fit. A unit that
leaves the cache now goes, as its stored row, into a sorted page of 2 KB that leaves out what its rows share.

| which pages to keep | why not, or why |
| --- | --- |
| the page around each miss, evicted by a clock | Random starts leave gaps that take several times as many reads to fill. Reasoned. |
| all from the first name up to a border (chosen) | Hot members have decoded slots anyway, so any part of the rest is as good as another. A miss packs a little more, and pressure moves the border back. |

At first pages went whenever the cache was over its budget and the key took most of it. During a load that is always so,
because of units that wait for the store, and a set that fitted easily ended up unpacked: 70,000 lookups a second for the
first seconds. Those units are no longer counted as pressure.

## Writes and ranks, 16 deep

The first benchmark filled scores in order and checked no replies. With random scores a ranked list and its order did not
fit the cache, and `ZRANK` fell to 10,000 a second. A profile of writes showed each member found three times with the key
locked, by the command, the write-back and eviction, each time cold. [The figures](figures-of-0.2.0.md#five-million-members) are for all of these together:

| change | why |
| --- | --- |
| A row is kept as its differences from a model row of its page. | Dots, times and scores share bytes in the middle, which a common start does not catch. Now both fit. |
| A written member goes straight to its page and into the next batch, unless it was written just before. | It is found once. The price is that a page cannot go until the store has it. |
| The order has a lock of its own, and the write-back updates it under that alone. | `ZADD` no longer waits for it. |
| Pages and their directory are searched by short heads that lie together, and a pipeline's writes ask for their pages at once. | Cache misses overlap. |

`ZRANK` became 20 times as fast and `ZADD` twice, but other writes only 10 to 18% faster, and `ZSCORE` 15% slower. We had
reckoned with 100 ns for a cache miss, and the profile suggests several times that on these virtual machines.

One surprise came after that measurement. A search decoded each candidate's name into a buffer and compared that, which took a fifth of
the time under the lock. Comparing with the encoded row took `SADD` from 145,000 to 214,000 a second, in one run each on a busy machine.

## Left

Reads take the key's lock one by one, so their cache misses do not overlap. Running a pipeline's reads of one key together, as its
writes are, is the next step. An edge's weight is part of its reverse entry, so changing it writes two more rows, and
compaction takes a quarter of the processor time. Random members, and the expiry of a key that holds numbers or that other cells wrote
under its deadline, still read it whole.
