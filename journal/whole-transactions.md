# Transactions when a disk is lost in mid-upload

## Problem

Windows and sweeps go in the order of keys, and a frame may be cut between any two. The two sides of a transfer are rarely neighbours, so a ship
that lost its disk halfway left 478 of 1,000 transfers half applied.

| option | verdict |
| --- | --- |
| The home holds a range back until all of it has come | Whole always, but a long merge would show nothing for hours, and lose all of it with the disk. Not built. |
| The sender keeps each transaction's keys on disk, and a chunk carries all that is joined to its keys | Works after a restart too. But one stock counter joins every transaction to every other, and each key sent out of order cuts the knowledge in three. Not built. |
| While history has the transactions, send it in its own order, in windows that fit a batch and are not cut (chosen) | A prefix of history is whole by itself. No new format, and no cost where there is no transaction. |

In the test, 1,000 transfers of 5 kB with the ship killed at the first arrival, none is torn now.

Small windows coalesce less, so history is used only while at most half of it repeats.

## Across ranges, and at depots

Each range's writes made records of their own, so a transfer between two slots still tore. Now, once a transaction has crossed
ranges, all open records end together, at 64 KiB in all. They share a window, and the window's frames share a batch. Links between core cells do the same,
with larger windows. CPU of three depots for each pipelined `MSET`, as medians of four runs on a loaded machine:

| core links' windows with transactions | two keys of one tag, one of them hot | ten keys in any slots |
| --- | --- | --- |
| cut anywhere, as before | 35 µs | 270 µs, 73 bytes |
| close at 64 KiB, as a ship's do | 37 µs | 289 µs, 79 bytes |
| close at 512 KiB (chosen) | 34 µs | 281 µs, 76 bytes |

A wrong guess: that this would make a depot's transactions whole. With keys in any slots, 5 of 6 runs still tore 6 to 37 transfers, and with
one tag none of 6 did. Each slot has its own root among its homes, so a depot's slots leave by different links. No order on one link can mend that.

## Reporting what still tears

A home knew of a peer's writes only in its own ranges, and only as of the last second. So a tear was silent if the other slot's homes were out of
reach, or the part went to a neighbour.

| option | verdict |
| --- | --- |
| Take the highest dot that has arrived as saved in all the writer's ranges | Needs no message, but reports a loss after any burst of plain writes that ends within a second of the disk. |
| A second actor that marks transactions, raised over all ranges | Travels by every path, couriers too. But it doubles the entries of every vector, and collection would have to know it. |
| Tell the homes at once, from the mesh | Races with the frames, which leave on another thread. |
| The sender names its transactions just before a batch, and its backlog at a link's start (chosen) | About 40 bytes for each range with new transactions in a batch. The receiver notes them when the link ends, and the ranges' homes strike out what has arrived. |

Only the last was built. A depot names nothing to field cells, whose bytes are dear.

At first a depot's tears went unreported in 5 of 8 runs on a loaded machine. A debug build showed all of its writes marked as arrived at
a home that had none. The depot is a home too, so when the news reached it before it died, it struck out its own writes. On an idle machine
it died first. Now the disk that made a write cannot say that it has arrived, unless the range has no other home.
