# Streams and lists on the existing items

A reader of an audit trail got none of a ship's 50 late entries, since its place was the highest id that it had read. Jobs that a ship had finished came
back to a ranked list that served as a queue. Both types had to be built with no new merge rule and no tombstones. The options below were weighed on paper; only the chosen ones were built.

## How far a group has read

| option | why not |
| --- | --- |
| The highest id, as in Redis | It skips late entries. |
| `XADD` leaves a token for each group, and a read removes it | A dark ship does not know of a new group. An add costs a write for each group. |
| A version vector over the entries' dots | It gains an actor with each restart, and each read rewrites it. No stored index can order entries by dot, since a dot is numbered after the index has changed. |
| **Tickets in lanes, with links** | Chosen. |

An entry's ticket is its run and a rising number. A run's first entry comes with a link to the ends of its cell's earlier lanes. Ids rise along links and entries are given in the order of their ids,
so a mark in the new lane stands for the old ones. A lane for each cell, with no links, would be wrong after a restore from an old disk, which forks it.
The stream keeps one link for each run whose predecessors still have entries. A test restarts a cell 200 times, and the group grows by under 16 bytes.

## Acknowledgements

A removal loses to a concurrent write, so an acknowledgement would lose to the other side's delivery.

| option | why not |
| --- | --- |
| A marker for each acknowledged entry, until a round collects it | One dark ship pins them all. |
| Acknowledged intervals for each lane | One register is rewritten whole for each acknowledgement, and grows with the gaps. Separate intervals overlap after a merge. |
| **Infer it from concurrent versions of the progress** | Chosen. An acknowledgement is one removal and leaves nothing. The price is a pass over the pending entries after each concurrent read. |

That pass also ties together the deliveries of one entry, since an acknowledgement of one of them may still be on its way.

## Setting a group

Marks alone said three things at once: what a group need not be given, what it was given, and which side was further. `SETID` and expiry pull those apart. So the progress also has
*gaps*, the entries under its marks that are still due, and the set that it has *passed* over. Both are empty in plain use. Only what was given counts towards an acknowledgement.

| a replay ‖ a read | why not |
| --- | --- |
| The reader's progress is void | A replay of five minutes repeats a ship's three days. |
| It counts for what the setter had not had | Each rewind must keep a set of tickets, for as long as a ship may be dark. |
| **It counts up to the rewind's id** | Chosen. That is what one cell gives if the read comes first. |

The birth keeps the last eight rewinds, and the progress names those that it has seen. A rewind that drops out lowers the id of the next.

## Expiry

A group's progress, consumers and deliveries, the lanes' links, and `LSET`'s value ignore the deadline that they were written under. They go when what they describe has gone.
Giving each write its subject's end instead would have left a closed claim for each turn between adding and reading.

## Trims

The rule needs to know that an entry *reached this cell* after a higher one. No merge writes anything, and a note in memory would not outlive a restart. So each entry names the highest id that its writer had
seen. That errs towards sparing: of two concurrent entries the lower counts as late, [at every cell](bugs/queues-1-a-trim-took-late-entries.md).

## Lists

An element is named by the rank of a document's array, which stays at 25 bytes in a queue. `LSET` writes a second part, or it would bring back a popped element.

## Large queues

At ten million elements `LPOP` ran at 5,000 a second, against 53,000 at ten. Each time that the index's first bucket emptied, it was joined to an unread one and read anew, with all removals
since the last write-back applied one by one. The neighbour is now read before the join, changes are merged in one pass, and a few pages always stay. Together that gave 42,000 a second.
What is left is compaction, and splits of the bucket of pending entries, which pass over all its unwritten changes.

## Waiting

A replica keeps no queue of other cells' clients, since that would have to move with its slot. A client sets a bell on its key and runs its command again when that rings. Only the first in line has a bell, so a push
wakes one client of each cell.

A bell rings only after the sync, so a pipeline of a push and a pop robbed a client that had been waiting, and Valkey's test of that hung. A pop or read at a key with a line
now has the first in line look at once, and waits for that. Holding back the pusher instead would have slowed every producer.

## Left open

- An export has no tickets. A group with unread late entries is put before the first of them, and is given the later ones again.
