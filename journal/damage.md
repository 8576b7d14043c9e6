# Damage is a drop, followed by a join

## Problem

A checksum can fail in the middle of a command that has already changed its key, and commands cannot be undone. The
knowledge over a damaged block also says that its dots were seen. If their rows simply vanished, every sweep would tell
the other replicas that they were removed, and the damage would spread as deletions.

## Options

None of the first three was built.

| option | why not |
| --- | --- |
| Refuse the damaged keys and go on | RocksDB stops taking writes once a compaction meets the block, so the cell stops anyway, at a random later time. |
| Wipe the cell | It loses every unsent write, which on a dark ship is three days of work, for one flipped bit. |
| Delete the damaged file in place | Older versions of its rows come back from lower levels, and a fresh file spans the whole ring. |
| Copy what can be read, and drop the rest (chosen) | It needs room for a copy, and time. |

## Decision

The cell stops answering and starts again in place. The salvage finds the ends of each unreadable stretch by doubling and
halving a seek. Those spans are dropped, knowledge and all, and may [begin or end inside a large key](bugs/vtools-6-damage-costs-a-whole-key.md). Their map ranges
then wait for a home to vouch, like a join. No new protocol was needed. In the tests one flipped bit in a store of 5,500
keys costs under 100 keys, or one value if it hits a blob. That value's row is sound, so [it stays](#a-lost-payload-is-a-version).

In the log, a bad block with a sound one after it cannot be a torn end, since each block is synced before the next is
written. The state before it is exactly an old copy of the disk, which the design already handles. The block after it says [which keys must keep that state](bugs/storage-6-a-bad-log-block.md).

## A lost payload is a version

To get one payload back, a salvage used to drop its member or key with the knowledge there, which is the only record of its removals. A saved frame, the *remnant*, then
tried to put that back. Unsent removals were undone ([xdisks-2](bugs/xdisks-2-damage-to-the-last-member-undoes-removals.md)), a released range left its edits behind
([xdisks-4](bugs/xdisks-4-a-released-range-leaves-its-remnants-behind.md)), and a key could stay half arrived for good ([vtools-6](bugs/vtools-6-damage-costs-a-whole-key.md)).

| option | why not |
| --- | --- |
| Narrow every hole to the member | A key whose payload never comes is arriving for good. |
| Refill a leaving range before its handover | Every move of a damaged cell gains a wait, with no end if nobody has the payload. |
| **Keep the row and the knowledge, with a stand-in for the payload** | Chosen. |

Such a version syncs, is handed over and is overwritten like any other. Sync never brings the payload, since its dot is known, so a cell asks for it by dot on each link (`mesh/src/lost_values`).
A leaver drops a range only after its heirs have asked. `MESH ACCEPTLOSS` removes the version by an ordinary write, once every replica has said that it lacks the payload.

The cost is that a read which got an older value now gets `NOTREADY`. Of remnants only `replica/src/upgrade.rs` is left, which turns those that 0.5.1 saved into such versions.

## The last block

A bad block with nothing after it was taken for a torn write, so after `kill -9` one flipped bit silently cost a saved
write. Only something written after the sync can say that the sync happened.

| option | what it costs | what it misses |
| --- | --- | --- |
| Sync `progress` before each reply (chosen in 0.5.0) | a second sync for each commit | nothing |
| Call every bad last block damage | each loss of power under load stops a dark ship until an operator consents | a block that reads as zeros |
| A checksum in each sector, since a torn block has only old and new sectors | a new log format | a lost sector or file, and it trusts the disk never to tear a sector |
| An empty block once the log is quiet | a page and a device write, which a lone client's next commit waits for | a kill before it, and a lost segment |
| Write `progress` to the page cache before each reply, and sync it once the log is quiet (until 0.4.0) | one `pwrite` for each commit | a loss of power within 100 ms, together with damage to that block |

The first and the last were built: see [storage-15](bugs/storage-15-a-lost-last-block-goes-unreported.md). The file also took over the check for a store that opens without its last flush, which had been a
second path outside the replica, where the simulator could not reach it.

## Bad sectors, and disks with no room for a copy

Two faults each stopped a cell for good beside sound replicas. A read that failed with `EIO` was a "failed disk", so every
restart met it again. And the copy needed as much room as the store, so on a disk that was 60% full the cell exited at
each start. `EIO` on a read is now damage. The copy reads everything again, so an error that passes costs nothing.

| option for the room | why not |
| --- | --- |
| Copy what fits, and refill the rest | The disk layer cannot tell which ranges have unsent writes. |
| Copy in ring order, and delete the old files behind | Works for sorted files. Blob files are in order of time, so none is free before the end. |
| Delete the bad block with a range tombstone | A compaction still reads the block, and stops the database. |
| **Share the blob files by hard links, copy only the items, and delete the old sorted files behind** | Chosen. |

The new store starts as a checkpoint with its items dropped. Compacting its payload table rewrites the pointers without
reading a blob, which also proves those small files sound. If that fails, the payloads are copied as before, and need room.

Once an old file is gone, starting over would keep the knowledge and lose the rows, which would spread as removals. So a flag
in the old store says that it is partial, and the copy then resumes from a note that was flushed first.

A wrong guess: the first test had 90 MB in a cell with 1 GiB of memory, and ran out of room. All of it was in level 0, whose
files each span the ring and cannot be deleted by range. That level is bounded by memory and not by the store, so the limit is
documented and the test uses a store that is larger than memory.
