# Rounds by roll call

## Problem

A round needs three reports from every replica of a range, each made after a certain point. Replicas may be dark for days,
never online together, and attached to another home or only to a neighbour. The rules of a round were fixed. How to ask,
and where closings live, were not.

## Asking

These were weighed on paper, and only the last was built.

| option | cost |
| --- | --- |
| The keeper sends its stable vector to every replica, and repeats that until all answer. | About 3 KB to each of 240 field cells for each try, for as long as one cell is dark. It also needs a way down the tree. |
| A counter in the knowledge vector. | No Raft, but a restored or new keeper can reuse a number, and then a stale report looks fresh. |
| The keeper writes nothing under a new dot, and puts that dot in the map. | A few small map changes for each range and round. |

The map already reaches every cell once, however long it is dark. Frames carry whole knowledge, so a replica that has the
dot has all that the keeper knew: the stable vector never travels. A report that names the dot was made after it, which
gives the third roll call its freshness. The same call, with each replica's clock, settles when an expired key may go.

Reports go straight to the keeper, or else to whichever cell the range is attached to. Each hop keeps them and sends them
once for each link. Only a later report replaces one, which ends cycles among neighbours without a hop count.

## Closings

| option | why not, or why |
| --- | --- |
| a copy in each number | A deleted number has nowhere to keep it, and a folded one must fit in 64 bytes. |
| in the map | A fold could arrive before its closing, and an old run would count twice meanwhile. |
| inside `Vector` | No plumbing, but every log record would carry all closings ever made. |
| beside the knowledge, sent with the frame whose interval holds the closing's dot | Chosen. It costs an empty list in each frame. |

The choice has a trap: each new way to carry frames must carry closings too. Courier files did not at first. Nothing
failed, because closings only matter for disks from beyond the horizon.

## Deleting closings

A fold needs the closing of its own round for as long as it lives, to tell a run that it took in from an old disk's new one.

| option | fault |
| --- | --- |
| keep all, as diffs | Smaller, but it still grows for ever. |
| keep the last few | A late fold that counts nothing would begin to count when its closing aged out, and conflicts would vanish. |
| fold every number anew now and then | Each cold counter crosses every link again. |
| a later closing stands in, once a survey has found that nothing rests on the earlier ones (chosen) | A number in doubt pins its range's closings until it is set or deleted. |

Only a run that is older than a fold beside it, or a number in doubt, reads differently under a later closing. Both come
from old disks alone. The stand-in must be a closing that the survey had seen: a newer one could cover an old disk's run
that arrived after the survey, and set it aside unlisted. The summary is itself a closing, with an impossible round entry
in its vector, so it travels in frames, notes and courier files as they are. It removes only closings that it had seen,
like any other write.

## Finding work

An index of the keys that need a round would cost a row for each counter write and merge, and would put type logic into
merging. Instead the keeper walks its ranges from a snapshot, slowly and without large values. A round takes ten days, so
two walks are cheap. It opens a round only if the walk finds something, so idle ranges gather no closings.

## What the tests found

`crates/scenarios` runs scripts on the real mesh, links and replica, and seeds perturb them. They found:

- The stable set was one vector: the least over the range. A dot that a lost disk had passed on for only part of the range
  never entered it, so its stub stayed for ever. It is now kept piece by piece.
- A cell that was removed and listed again without hearing of it did not repeat its report, which the keeper had dropped.
  The round never ended. A report now counts only if it is as new as its cell's listing.
- A leaver that had heard of a split before its home had was never confirmed for one half.

One more came from reading, and a script then confirmed it: a map restored from a backup reuses round numbers. The new
anchor replaced the one that a fold rested on, and increments vanished with no conflict. A keeper now numbers a round above
any that its data has seen, gives up one whose closing turns up in the reports, and never replaces an anchor.

A script that passes proves little, so 33 rules were switched off one at a time. At first eight went unnoticed, and six
scripts were sharpened or added for them. Two still do: counting a report from under a newer map, which the
sender also prevents, and following history across a drop, for which the cause was not looked into.

## Two ways for calls never to end

The simulator found both.

**Calls that outran their answers.** A keeper repeated its call after each gap, for the sake of expired keys, and a repeat voids the answers on their way.
With one frame in flight an answer took longer than the gap, and each call added a write to the backlog: 250 map versions in a minute. A longer gap would
only move the limit. A call is now repeated only once every replica that the fleet shows as linked has answered.

**A key that waits for lost writes.** A frame can bring a key's deadline without the writes that it ends, so a claim stays behind for them. If a restore then
loses those writes, the claim is due for ever. Each pass wrote it again and counted that as a deletion, so the keeper called once a minute. Dropping the
claim would let the writes show if their disk came back. So it stays, a pass counts a key only if its due time has moved, and calls in vain double their
gap. That backoff used to hold up all keys of the range, for up to 17 hours; it now holds only for keys that were tried.
