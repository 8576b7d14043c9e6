# The receiver finds a sweep's removals, from a rateless sketch

## Problem

Removals leave no tombstones, so a sweep cannot name them. They show only as versions that the receiver has, that the
sender has seen, and that the sender lacks. The two sets are huge and nearly equal, and the link may have a round trip
of 600 ms.

## Who compares

The first design had the sender ask for the receiver's side, and both hold a snapshot for the whole exchange. That puts
round trips before the first byte of data, and counts every overwritten item as a difference.

Instead the chunk goes first, with a summary of the items that it does *not* list. The receiver leaves the listed items
out of its side, so the sender's overwrites cancel. It needs no fixed snapshot: once it covers the chunk's `base` it can
only lose versions that `base` covers, never gain them. The sender keeps 8 bytes for each item until the chunk is confirmed.

What the *receiver* overwrote still counts as a difference, though it is no removal for this direction. Comparing item
names without dots only moves that cost to what the receiver added. Cancelling both needs the two directions to walk the
same chunks in step, which would tie a small backlog to a large one.

## Options

One chunk of 65,536 items, the mean of 20 trials, from `alternatives/range-digests.rs`. Bytes, then extra round trips:

| differences | whole list | range digests, 16 ways | rateless sketch |
| --- | --- | --- | --- |
| 0 | 524,288; 0 | 8; 0 | 76; 0 |
| 1 | 524,280; 0 | 531; 4.7 | 76; 0 |
| 10 | 524,208; 0 | 3,659; 5 | 371; 1 |
| 65 | 523,768; 0 | 17,544; 5 | 1,530; 1.05 |
| 650 | 519,088; 0 | 106,525; 5 | 14,039; 1 |
| 6,500 | 472,288; 0 | 416,103; 5 | 137,183; 1 |
| 30,000 | 284,288; 0 | 329,408; 5 | 284,364; 1 |

The sketch wins by about ten times where it matters, and by four round trips. A rateless sketch normally finds its length
by asking again and again. 64 one-byte tallies estimate the difference to about 18%, so one request nearly always does; it
asks for 1.75 symbols a difference where 1.4 would do on average. The sender remembers what the last chunk needed and sends
that much unasked, when it is small beside the data.

The list remains for tiny chunks, for huge differences, and for a receiver whose side is too large to hold, which happens
when the sender deleted most of a span.

## Since then

[Journals](journals-of-changes.md) name the removals while they reach back far enough. The sketch is what is left beyond that.
