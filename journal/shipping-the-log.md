# Shipping the log between homes, which was taken out

**Problem.** Between homes a write was decoded, folded, packed into columns for each link, unpacked and merged, and the first home did it all
again for the third. Each frame of a 25 ms window had a few keys, so the fixed costs of frames and beats were most of that. Longer windows
would have been cheaper, but a home that freezes or dies strands all the answered writes of its open window.

## What was built

- After each sync, and before any reply, the log's thread copies the commit's plain writes to the range's other homes. Of any other entry it sends only
  the rise in knowledge. So a reader knows what the writer knew at each write, and runs the writer's own publishing code to make frames. The merge rule is as it was.
- The reader keeps the bytes, and merges them on its beat. That can now be slow, since it no longer decides what a failure strands.
- Windows still go along the tree of homes, but leave out what was shipped. A frame with nothing left is a *claim*. It is confirmed or rejected like any frame.
  So `WAIT`, handovers and the search for slow links did not change, and any shipment may be dropped at any time.

These came with it, and stay:

- A core cell's beat merges, syncs and then sends, so a hop takes one beat and not two. Small merges run on the beat's own thread.
- After 10 s of writes, all of a cell's field links close a window together once a second, and confirmations leave with those. Vouchers ride on a commit as their merges do.

## The budget

µs for a request of the relief mix, among six cells at 60,000 a second. Each column is one profile of a `quick` build on a shared machine, and
the two ran one after the other, but for the marked figure, which is from an earlier run. Neither has [spaced commits](spacing-commits.md).

| stage | frames | shipments |
| --- | --- | --- |
| copying and sending shipments | | 2.0 |
| publishing, and sending frames | 6.6 | 2.5 |
| decoding and merging | about 7 (earlier) | 5.5 |
| the links' own thread | 1.1 | 3.4 |
| write-back | 2.7 | 2.6 |
| commits | 15.7 | 14.7 |
| all of the cells | 102 | 99 |

So by itself it gains little at this rate. What the codecs and the beats give up, the packets of 600 commits a second take again. Its
gains are that a frozen home strands next to nothing, and that the cost of a range is paid ten times a second and not forty. The p99 of those two runs was 31 and 108 ms. Later pairs
had a saturated machine, and did not tell whether that was chance. The changes for field links were not timed by themselves.

**In a storm it showed no gain.** This is one run each of one build, with 6 core and 24 field cells at 150,000 requests a second, to 40 s into the merge.

| | frames | shipments |
| --- | --- | --- |
| the depots' cores in the calm | 9.05 | 9.7 |
| requests refused | 6,600 | 87,000 |
| p50 once the killed depot is back, ms | 22 to 123 | 127 to 541 |

The cause was not traced. A likely one is that a range with a backlog or an unshipped write gets its writes twice.

## Options

| option | why not |
| --- | --- |
| Only longer windows | It strands four times as many writes. |
| Shipments that are read only after a failure | Each write would cross twice, and the path that matters would seldom run. |
| Shipments with confirmations of their own | They must be ordered with stops and drops, and need timeouts. Claims have all that from frames. |
| Folding a home's writes across its merges | An item would lack a version that the frame covers, and two homes' frames could wait for each other. |
| Shipping among more than five homes | The tag that all ships hold would send nine messages for each commit. |
| One encoding of a window for all field links | Packing for all links was 3.7% of a depot's time among 280 cells, and each link's stream is what keeps a ship's bytes low. |
| Flushing a quiet ship less often | It would save about 4% of a ship's time, but the 10 s bound what a damaged log can take. |

## What went wrong first

- A home that got a peer's write by shipment before their link started never learned that the peer had it. It now claims the peer's own writes too. Seed 109 found it.
- On a starved machine a claim can overtake a third home's shipment. It now waits 0.3 s, and what the peer was shipped does not count towards choosing a sweep.
- A window that the peer mostly had already was given up for a sweep, as suits a courier. Beside shipments that is true of nearly every window with items, and depots swept each other in a calm storm.
- Claims weigh nothing, so a starved home slowed no writer, and lacked nine tenths of the writes. A link now claims only half of what its peer can keep, and sends whole frames beyond that.

**The price of what stays.** A field link adds up to 1.5 s, where it added 0.9. A link counts as slow after 0.75 s.

## Why it was taken out

Frames between homes cost about 14 of a request's 88 µs, and most of that is merging, which shipments need too. So no tuning could gain much, and every write would keep two ways to its homes.
A starved home also lacked 52% of the writes without slowing their writers. The one gain that may be lost: in single storms a frozen depot cost 304 refusals with it, and 6,579 without.
Those two also differed in the loops' tick. [The patch](alternatives/shipping-the-log.patch) puts it back.
