# Keys hold units, and indexes are derived in memory

## Problem

The starting design has flat items (key, path) and stored local indexes for counts, rank order and reverse edges.
Two things follow from that before any code exists.

- A number is many items (an assignment, a run per writer, cuts), and a frame must not be cut between them. With flat
  items, every layer that cuts (sweep chunks, merge pieces, the store) would have to parse paths, and so know the types.
- With stored indexes, a merge must run type logic for each item and write its index rows. The top number is merge
  time, and the target for small items is 500,000 a second.

## Options

These were counted on paper. Only the chosen one was built.

| option | rows written for one merged `ZADD` | type logic in a merge | first `ZRANK` on a cold list of n |
| --- | --- | --- | --- |
| stored indexes, with a counted tree for ranks | member, old and new rank row, count, about 3 tree nodes: 7 | always | O(log n) |
| load each key whole, indexes in memory | 1 | none for a cold key | O(n), and so is the first write |
| partial keys, indexes in memory (chosen) | 1 | none for a cold key | O(n), but writes and lookups never load the key |

One item per number, with all runs as its versions, was also weighed. A touched item lists all its live versions, so one
increment of a counter with 200 writers would cost 200 dots on every link instead of one. Runs stay separate parts.

## Decision

A key holds units, a unit holds parts, and a part holds versions. The unit is the one border rule, and `crdt`,
`replica` and `sync` need no types. Counts, rank order and reverse edges are memos: built on first
need, kept current by two hooks, and dropped with the cached key. Recovery only replays rows.

## Cost

The first count, rank or reverse-edge query on a key that is not cached reads the whole key. That took seconds for
millions of members, so large keys now have [stored indexes](large-keys.md).

## A dot that is not known yet

A dot gets its number under the log's lock, after the command has run. The design names a run, and an array element, by
the dot that wrote it. Reserving the dot before the command would let one slow command (a cold read, a large `DEL`) hold
up the commit of every later one. So versions carry a pending dot that the commit stamps, a run's part is named by its
actor and round, and elements take a name from a separate counter.
