# disks-1: merges take all of a small disk's reserve

**Found by** `bad_disks::the_balancer_empties_a_disk_that_is_smaller_than_its_share` on a busy machine. Its disk has a reserve of 6.4 MB.

**How it showed.** The home had no free byte. The store could not flush, so the log was never freed, and no range could be dropped.

**First cause, fixed.** Only clients waited while a log that had grown too large was shrunk. Merges went on, and the open segment grew with them.
A frame of 8 KiB or more now waits while what has yet to be flushed could take from the reserve.

| six or eight copies of the test at once, on five cores | not done within 25 to 60 s |
| --- | --- |
| before | 5 of 6 |
| with the fix | 2 of 32 |
| also refusing a frame whose own size would take the last quarter of the reserve (not kept) | 5 of 24, and the other tests of full disks no longer ended in time |

**Second cause, fixed.** In a later stall the slots had moved, but the disk was full to its end, and the open segment had grown to 3.6 MB.
A frame was let into the reserve without regard to its own size. One of 1 MiB is written three times, which is half of so small a reserve.

Refusing such a frame only stalls its link, as the last row shows. So on a disk with less than two reserves free, a frame is merged in pieces
of a 64th of the reserve, and the room is looked at before each. A single value is still one piece, whatever its size.

**Third cause, fixed.** With eight copies at once on four cores, none stalled, but in two a write of the load got the full home's `MISCONF`. A cell left such a home only at its first refusal, and so all writes on their way were refused.
A request now says whether its cell takes the disk to be writable. If so, a full home sends it back with the session's later requests, so that no `DEL` overtakes it, and the cell tries another home.
Sending every such write back would have cost a pipeline a round trip for each write once all homes are full.

**Tests.** That test takes any `MISCONF` for a failure. `detours::a_home_whose_disk_is_full_is_left_for_one_that_takes_writes` in `sessions` shows the third cause.

**Fourth cause, fixed** (known-14). Clients' writes never looked at the disk, nor did the merge of one large value. On a disk of 96 MiB with 31 free, one `SET` of 14 or 25 MiB, or eight pipelines, left the cell stuck in four runs of four.
The log had taken the room for the flush that would free it, so `FLUSHALL` was refused too. On a large disk that takes a burst or a value of over a third of what is free.

Now every write, merged piece and staged piece *books* three times its size before it is logged (`replica/src/bookings.rs`), and all that is unflushed must leave a quarter of the reserve. One that fits only once the log has shrunk waits for that.
One that does not fit even then gets `MISCONF`. The bound is not the whole reserve, since a disk must come to count as full for the balancer to act.

**Fifth cause, fixed.** After one failed flush RocksDB waits until a whole memtable would fit, which is 30 MB by default. See [disks-3](disks-3-the-store-does-not-resume.md).

**Test.** `bad_disks::no_burst_or_large_value_leaves_a_small_disk_too_full_to_delete`.

**Cost.** One shared counter for each write, and a look at the disk for each MiB. A value needs three times its size free, though the disk does not count as full.

**Such a value held up its link,** since it waited as a frame. It now waits as an offer, before any of it crosses, and other keys pass it. The test is `unfit::other_writes_pass_it` in `links`.
A link sets aside 64 values at most, so with more of them it still waits.
