# disk-2: storage-12 was fixed only on tmpfs

**Found by** testing the storage fixes.

**How it showed.** On a full ext4 the second start still failed.

**Cause.** The ballast was taken back in one write. tmpfs takes what fits of that, and ext4 nothing.

**Fix.** It is written page by page.

**Test.** `failing_disks::the_ballast_takes_what_room_there_is`.

**Cost.** None.
