# A lost disk is a fact that every cell keeps

## Problem

Three wrong answers had one cause: nothing recorded that a disk had gone, unless a home happened to be waiting for its writes.

- A consumer of `MESH CHANGES` kept a write that it had read and that was then lost. The fault suite excused those keys.
- `WAIT` left a lost write out after a minute or two, and reported success.
- Writes made in the dark were lost with no sign.

The core cannot tell a ship that was switched off from one that wrote for days in the dark. So the fact is "this disk is gone, and was last heard
then". It is listed apart from `lost_writes`, which stays exact and so can still page someone. Core cells see a replaced or retired disk in
the map. A restored one keeps its id, so that cell says so itself. The facts are in the routing view, since a session must never see the new disk without them.

## The feed

| option | verdict |
| --- | --- |
| `rescan` where the cursor covers dots that will never arrive | Misses a write beyond the cursor: the consumer reads a key after its page, and may see a later write. It is kept for a cell's own dots, which also shows a snapshot that nothing else does. |
| List the last page again when another run answers | Cheap, but the read may have gone to another home than the page did, or shown a fetched key. |
| The cursor names the cells that may have served its reads | A restart or a move between a page and its reads sends them elsewhere. |
| The cursor remembers the lost disks that it has met (chosen) | A new one empties the cursor over its ranges and gives `rescan`. Emptying is needed too: a lost `DEL` must bring back a key that the consumer no longer has. |

A replaced ship would then cost every consumer of its tags a rescan. So a field cell's disk counts only for cursors that have been used at a
field cell, or if the core knew of the writes. A depot can have shown such a write only by fetching it, and then it was waiting for it.

A wrong guess: the first version took a depot's ranges from `granted`, which only field cells have. The test with a wiped depot failed.

## `WAIT`

| when a lost write stops counting | verdict |
| --- | --- |
| after a time | The fault itself. |
| once one `WAIT` has reported it, as Linux does for `fsync` | Another client takes the report, and the writer's own `WAIT` then succeeds. |
| for a connection that has written since | Pools share connections, so a thread that retries its `WAIT` gets such a one. |
| the forwarding cell keeps each write until it has two copies, and runs it again | Removes the loss, but needs a token and a second log for every forwarded write, and the reply could differ. |
| when an operator accepts the loss (chosen) | Never confirms the write to a client that nobody has told. A `WAIT` that was already running still returns 0. |

No request shows which write a client means, so no rule inside the cell is both sound and ever ends. The price is one command after replacing a disk, by the
person who is there anyway, and only cells that had answered a lost write are held up.

A cell whose own disk is lost has lost its record too, so its `WAIT` is held after every new disk or restore. That includes a harmless
copy of a folder. Holding it only when the core knew of the writes [confirmed writes that were gone](bugs/wait-1-a-new-disk-confirms-lost-writes.md).
