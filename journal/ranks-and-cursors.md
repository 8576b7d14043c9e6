# Ranks, cursors and set algebra

## The rank index

A ranked list needs a member's rank and the member at a rank, at any size, and most lists are small. Three structures
were built into one test program, with 32-byte items in random order. Each time is the best of three runs on one core of
a busy Xeon; each lookup depends on the one before.

| structure | memory for a list of 10 | rank at 1,000 | rank at 5 million | move at 5 million |
| --- | --- | --- | --- | --- |
| the `indexset` crate, as it comes | 35 KB | 67 ns | 944 ns | 1,868 ns |
| counted B+ tree, binary search in nodes | 0.5 KB | 93 ns | 1,180 ns | 1,521 ns |
| the same, searched in strides of 8 (chosen) | 0.5 KB | 69 ns | 752 ns | 1,044 ns |

The library is two levels of sorted vectors. It sets aside a whole node for the smallest list; smaller nodes would cure
that, but each split rebuilds an index over all nodes. Our own tree was slower than the library on large lists until its
search changed. At that size nearly every probe misses the cache, and a binary search waits for each miss in turn.
Reading every eighth item makes more comparisons, but their misses overlap. To try the loser, put `partition_point` back
in `search` in `crates/types/src/index/rank_tree.rs`.

## Cursors

A cursor must fit in 64 bits, and members are stored in byte order, so it cannot hold the last member.

| option | flaw |
| --- | --- |
| an offset | a removal before it makes the scan skip a member |
| a table of open cursors | it needs a bound and a timeout, and breaks when a forwarded scan changes home |
| store members in hash order | 8 more bytes on every member on disk and on the wire, and sorted names no longer compress |
| an index by hash in memory (chosen) | the first page of a large key reads all of it |

The same index gives uniform random members for `SPOP` and `SRANDMEMBER`.

The first page of a 5-million-field hash took 9.4 s, which is beyond some clients' timeouts. It counted the fields in
one pass, and then inserted them one by one in hash order, which misses the cache every time. Now there is one pass, one
sort, and a tree built from its leaves up.

## Set algebra

`SINTER` and `SDIFF` looked each member up in the other set, and `SUNION` and `ZUNION` filled a tree or a hash table.
They ran at 0.1 to 0.4 of Valkey's rate on small sets. Members come out of a key already sorted, so all are merges now. A
merge gives way to lookups after eight steps for each wanted member, so a small set against a huge one stays cheap.

## A surprise in the profile

`memcmp` took 16 to 20% of a cell's time on commands that compare only a few short names. Most parts have the empty name,
whose slice points at no mapped memory, and we believe that glibc's masked AVX-512 load takes a slow path there. The
first cure was a comparison of our own for all names, which only moved the cost. Not calling `memcmp` on empty names was
enough.
