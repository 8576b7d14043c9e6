# Work that grows faster than its input

## Problem

A document is one unit, and a unit is a sorted vector of parts. Merges, deletions and commands with many matches changed it
one part at a time, and each change moved all later parts. 100,000 dark edits from each of three cells had not merged after
100 s, and `DEL` of 200,000 appends took 23 s at each replica.

## Changing many parts

| option | verdict |
| --- | --- |
| Make the parts a tree | It would also make a single insert cheap. But documents and numbers read parts as slices everywhere, and nearly all units have one part, for which a vector is best. Not built. |
| A batch call on `Key` | Expiry has rules for each single write, so every layer would need them twice. |
| Let the key gather writes until the next read (chosen) | No caller changes, so collection and expiry gained too. A caller must only read before it writes, and two did not: clearing a place, and increments. |

Merges make the same one pass. Measured on a loaded machine, the three cells' 300,000 edits now take about 2 s of CPU at the
core and 1 s at each ship, and the deletion 0.7 s. A single new part still moves those after it, at under 1 ns each.

The benchmark then ran every command on hashes, sets, ranked lists and graphs too. None grew faster than its input. Its
one alarm was its own: it noticed too late that the link was up, and so missed most of a short merge.

## Other keys

Linear was not enough. With no client on the document, reads of other keys from the replica stayed under 20 ms during the
merge. With one client asking for its length, even `PING` waited 226 ms: that client's thread slept on the key's lock, with
all its other connections. Cutting the merge into pieces would let a read see half of a frame's unit. So a large merge says
which shards it holds, and a command waits for them as it does for a cold key, with its thread free. Write-back does too.
The worst wait was then 45 to 84 ms in four runs, with more load than cores. About 20 ms of that is the length's own count.

## Ranks

8,000 inserts in the middle of an array left 24 MB. A rank lies between its neighbours' and never changes, so inserts that
keep meeting need ever more digits. No such scheme can beat a bit for each insert against an opponent.

| option | metadata for 8,000 | verdict |
| --- | --- | --- |
| as it was: 32 halvings for each level of 25 bytes | 24 MB | |
| use all 192 bits of a level | 4 MB by calculation | still quadratic |
| name the left neighbour, as RGA does | linear | It needs tombstones, a new stored form, and an order that names no longer give. |
| give elements new ranks now and then | linear | A concurrent edit would lose its element. |
| all 192 bits, and guess the next insert's side (chosen) | 368 KB | Old ranks stay valid. |

The guess needs no state. Each neighbour's name has its writer's rising count, so the neighbours in order of age spell out
the side that each insert's successor took. If that repeats, the new rank leaves nearly all its room on the side that is
due. That covers one index, a rising index, and any simple fraction of the length. With no pattern it halves.
