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

Written marks can be built by a scan, but past removals cannot, and without those the marks alone save nothing. So at first nothing was built,
and a ship that was dark across the upgrade compared all that it held.

The losing design suits this one case. Each store now reads its rows once, and sums them up in blocks that start at units with a rare hash.
So two cells cut alike, inside one large set too. The digests are never kept up, which was their cost. Two cells with one digest had the same
versions there, and any later removal is in the journal. That needs two checks, and a test fails without either: the sender's forgotten removals
must be older than its blocks, and the receiver must have gained nothing since its own that the sender knew at that time.

With 4 million keys and 1,000 changed at each end under 0.2.0, the return took 8.7 s at 2 Mbit/s, 600 ms and 1% loss, against 33 s with no loss before.
A home that is filled after the upgrade makes no blocks, and neither do they help once a second ship's old removals have come in.

## Past the budget

With 400,000 of 4 million keys changed at each end, a return took 84 s and 13 MB each way. The link bound it, not the scan: a sketch costs 21 bytes for each
difference, and two in three of those were the receiver's own changes.

| option | verdict |
| --- | --- |
| A larger budget | Moves the cliff. |
| Shorter symbols | Two differences could cancel, and hide a removal. |
| Coarse marks in place of dropped ones | No scan, but frames would need removals by range, and members of a set have no position of their own. |
| A sieve before the sketch | Chosen. About 5 bits for each item held leave a sixteenth of the differences, for one more round trip. |

That return now takes 39 s and 7 MB each way, of which 3.4 MB is data.

## Shattered knowledge

Keys that are read ahead cut knowledge into hundreds of stretches. Each stretch read and decoded its leaf again, was sampled by itself, and could
force a write-back. A snapshot now keeps its last leaves open, a backlog is sampled once, and a batch writes back once at most, which waiting links share.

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
  leaves without making borders, brought that to 12%. Most of a batch's marks were then dropped at once, for want of budget. Not making
  those brought it to about 10%: 1.25 µs of write-back in 12.7, against a build with no journals, where one run differs from the next by a fifth.

## Not done

- A home with 100 million keys that missed 1.35 million changes took 23 s to catch up, for an aim of about 5. Both ends spend 25 to 30 µs of CPU on each
  scattered row, one after the other.
- A cold disk serves the marked rows one seek at a time. A home with more data than page cache would gain from reading them in parallel.
- The check of the journal against the rows sees 512 units a batch. It finds a systematic bug soon, and a rare one late. Nothing checks
  the removed marks at run time, since the rows cannot.
