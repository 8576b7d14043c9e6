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

**Still open.** In the one later stall that was looked at, the slots had moved, but the disk was full to its end and the dropped data was still stored. The open segment had grown to 3.6 MB.
The likely cause is that a frame is let into the reserve without regard to its own size, which can be a third of so small a reserve before it is written three times. That is not proven.
A disk of 5 GB or more has a reserve of 256 MiB, and was not tried. The test's wait may fail.
