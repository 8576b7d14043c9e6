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
| an index by hash in memory (0.1.0) | the first page of a large key reads all of it: 4.7 s for 5 million fields |
| that index, stored | a second row for every member of every large set and hash |
| byte order, with the hash of the next name as the cursor (chosen) | a cell that does not remember the cursor must search for it |

The table of open cursors came back as a mere cache. A miss searches on from the last cursor that the cell gave out, so a
client that asks replicas in turn stays cheap. If the member is gone too, the scan starts again, which `SCAN` allows.

## Random members

The index by hash still gives uniform random members of a small key. It takes 48 B a member and twice that while it is
built, which for 5 million does not fit a small budget. A large key keeps every 64th name and the counts between
instead, so a draw steps over some 32 members. Seeking to a random name would need no memory, but is far from uniform.

## Set algebra

`SINTER` and `SDIFF` looked each member up in the other set, and `SUNION` and `ZUNION` filled a tree or a hash table.
They ran at 0.1 to 0.4 of Valkey's rate on small sets. Members come out of a key already sorted, so all are merges now. A
merge gives way to lookups after eight steps for each wanted member, so a small set against a huge one stays cheap.

## A surprise in the profile

`memcmp` took 16 to 20% of a cell's time on commands that compare only a few short names. Most parts have the empty name,
whose slice points at no mapped memory, and we believe that glibc's masked AVX-512 load takes a slow path there. The
first cure was a comparison of our own for all names, which only moved the cost. Not calling `memcmp` on empty names was
enough.
