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

Small windows coalesce less, so history is used only while at most half of it repeats. Links between core cells are left as they were.

A restart, a backlog beyond history, and keys in different ranges can still tear a transaction. Those are what `lost_writes` is for.
