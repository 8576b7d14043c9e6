# A return is served from two journals of dots, not from digests

## Problem

After days away no memory has a cell's changes, so both ends scanned all that they held and compared it by sketch. With
1,000 keys changed at each end, at 2 Mbit/s and 600 ms, 0.2.0 took 4.8 s with 200,000 keys held and 33 s with 4 million.
Only 7 s of that was CPU. The cure had to survive restarts and moves, keep nothing for a dark cell, and be able to list the
changed keys for `MESH CHANGES`.

## Options

**Digests of buckets** (`alternatives/bucket-digests.rs`, built on RocksDB with the real sketch). A bucket is about 256 rows.
Digests are XORs of version fingerprints, so they belong to the data, any home has them, and they see removals.

**Journals** (chosen). Each write-back marks the dots of the rows that it writes. Each removal is named with the write that
made it, and travels in frames. Both have a budget and a floor.

| held; changed at each end | digests: rows read at each end | bytes beside the data | more round trips | journals: rows read | more round trips |
| --- | --- | --- | --- | --- | --- |
| 4 million keys; 1,000 | 456,000 | 159 kB | 4 | the changed ones | 0 |
| 20 million keys; 1,000 | 305,000 | 153 kB | 3 | the changed ones | 0 |
| 20 million keys; 100,000 | 15.6 million, in 20 s of CPU | 6.5 MB | 3 | the changed ones | 0 |
| a set of 5 million; 100 | 5 million | 15 kB | 3 | the changed ones | 0 |

The journals' whole merge took 14 kB each way in the first row and 0.9 MB in the third, data included.

With the journals the first case took 2.85 s, as it does with 200,000 keys held. CouchDB 3.3, with 200,000 documents, the same changes
and link and no move, took 10.8 s and 976 kB.

Digests are cheaper to keep: 50 to 80 ns a write and 0.05 bytes a key. The journals take about a byte a key, and on a crowded machine
300 to 700 ns a write, which was 3 to 6% of the cell's CPU. But:

- With 1% changed, 78% of the buckets differ, and the scan is back.
- A set's members share a position and are stored by name. A bucket by hash is no range of rows, so one change costs a scan of
  the set. Buckets by name would need borders that both cells agree on, and a seek for each write.
- A digest differs for either side's change, and cannot say which keys changed. So there is no `MESH CHANGES`, no size of a
  dark backlog, and no courier file of changes.
- Deleting a large key would have to read it, to take its rows out of the digests. The prototype leaves that out.

**History on disk** was designed and not built. Its entries are stamped with a step of the cell's knowledge, not with a dot. That
fails three ways. A new home gets all its data in one step, so every past entry looks new to every peer. Dropping a hot key's
older entries is unsafe, since a peer may cover the later step and not the earlier. And a step mixes a ship's upload with other
writes, so the ship would be sent its own keys' names.

## Why a removal carries its dot

A home could infer removals from the frames that it merges, with no change to the wire. Two cases rule that out. A new home never
sees the items that were removed before it was filled. And a frame can bring an add and a concurrent removal of one item together,
which looks like a plain overwrite. A peer that has the add and not the removal would keep the removed version for ever.

So a frame lists (item, dot) for each removal, as an index into its own items and a small number, and `forgotten` says which writes' removals it cannot
name. A frame with nothing forgotten needs no scan at the receiver, nor at those that it is passed on to.

## What goes when the budget is full

Dropping the oldest pages is wrong at a new home. It is filled in order of position, so its oldest pages hold last night's writes
for the first positions. Each actor's dots are in order though. So each actor keeps its newest marks, the largest share gives way
first, and an actor with no new marks loses half each time. A peer below the floor then lacks at least as many marks as anyone kept.

The store's estimate of a span leaves out its memtables, which is where a filling home has its newest data. Each leaf counts what it
was sent since the last flush.

## A store of 0.2.0

Written marks could be built by a scan, but past removals cannot. A peer that last synced before the upgrade must be compared
anyway, and one that synced after it needs no older mark. So the journals start at the upgrade, with the knowledge as their floor,
and nothing is built.

## The comparison was bound by its credit

The sender charged a chunk's fingerprints to its credit, 512 kB for 65,536 items. The receiver grew the credit only by the bytes on the
wire, which were a hundred. So two chunks were under way for each two round trips, however idle both ends were. The summary now says
how many fingerprints it stands for.

## Wrong guesses

- The size of a backlog was sampled once. A cell that was itself being filled sampled next to nothing, so its peer never told it what
  it had got another way. It is now sampled about six times over a backlog.
- A new cell was sent up to 2,048 past removals for free, which broke "a new cell is sent only live data". It is now 16, and one for
  each 16 units.
- Floors were kept in up to 64 stretches a leaf, and leaves never joined. After a mass deletion the floors were most of the journal.
- The dark count read the links once a second, and took the last second before a cut for unsent: 2.4 MB for a backlog of 0.9. A link
  now leaves its last confirmation behind.
- A leaf was thinned as a whole, and its floors were joined by count. Short-lived keys on both sides of a large tag then gave it their
  floor. Each piece now has the budget of its own data, and floors are joined by the rows that they cover.
- Marks of a large set's members were sorted as boxed names: 30% of the cell's CPU under `SADD`. Sorting the rows first, and finding
  leaves without making borders, brought that to 12%, which still misses the aim of 10%.

## Not done

- A cold disk serves the marked rows one seek at a time. A home with more data than page cache would gain from reading them in parallel.
- The check of the journal against the rows sees 512 units a batch. It finds a systematic bug soon, and a rare one late. Nothing checks
  the removed marks at run time, since the rows cannot.
