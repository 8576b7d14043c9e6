# One sync a commit

**Undone in 0.7.0**, since it [lost writes with no report](bugs/known-12-a-lost-last-block-is-not-reported.md). The marks and the direct writes stay.

**Problem.** Each commit synced its block, and then `progress`. That doubled a write's wait. The second sync was there because
[a damaged last block looks like a torn one](bugs/storage-15-a-lost-last-block-goes-unreported.md).

| option | outcome |
| --- | --- |
| Save `progress` lazily. | Damage to both copies of the last block, with a loss of power, goes unreported. |
| Write `progress` under the block's own sync. | It can reach the disk first, and a loss of power under load then counts as damage. |
| Let replies wait for the next block's sync. | Keeps the promise. A write still waits for two syncs, and a lone one makes both. |
| **Mark each sector (chosen).** | One sync, and the two cases leave different bytes. |

A disk writes a sector whole or not at all. So each sector of a torn block is either new, or as it was: blank, or from the segment's
earlier use. Each ends in a checksum that is mixed with its segment's number, which tells those apart from anything else. A block
says where its successor and that one's twin will go. If a replay finds a damaged sector at both places, a block was lost.

The second sync stays where no replay would look: for the first block of a segment, for one that could not go where it was
announced, and for the first after each write-back. The last makes `progress` later than any place that the store can have, so that a
segment that is gone is missed. A busy cell so has about one in a second.

**What it gives up.** A loss of power, together with a disk that reads back zeros or the old content for a sector in *each* copy of
the very last block, and reports no error, passes for a torn write. Without the loss of power it is found, since each commit still
writes `progress` to the page cache. A disk that garbles the sectors that it is writing as the power fails can cause a false report
of damage, but only if it garbles one in each copy.

**Small blocks first went through the page cache**, so that the sync handed the disk both copies at once.

| one commit of 4 KiB, the mean of 300 on a busy virtual disk | processor, µs | wait, µs |
| --- | --- | --- |
| two direct writes, two syncs | 205 | 1,515 |
| two direct writes, one sync | 124 | 948 |
| the same, with `progress` written and not synced | 138 | 945 |
| two cached writes, one sync | 109 | 664 |
| two direct writes by `io_submit`, one sync | 105 | 774 |

**Tests.** `faults::damage_to_the_last_block_is_not_taken_for_a_torn_write` is unchanged. The replica's `commits` counts the second
syncs, and tears blocks in reused segments.

## Small blocks go past the page cache too

They went through it, so that one sync gave the disk a block and its twin at once. But among 280 cells on one disk, 167 log threads were found waiting in the kernel's throttle for cached writes, and ships' p99 was 300 to 450 ms.
A small program wrote two pages and synced, in a loop, twice each way:

| commits a second | through the cache | past it |
| --- | --- | --- |
| one file | 2,043 and 2,077 | 2,106 and 1,776 |
| 280 files at once | 8,746 and 9,086 | 17,760 and 20,713 |

So all writes now go past it. A lone commit may lose up to the 0.3 ms of the table above, though these runs hardly show that. Switching only after a slow sync would keep it, at the price of two paths.
