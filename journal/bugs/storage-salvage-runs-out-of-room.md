# A repair on a nearly full disk ran out of room

**Fixed. Found by** `bad_disks::damage_is_repaired_on_a_disk_with_no_room_for_a_copy`, which failed once in a run of `.ci/run` on a crowded machine.

**How it showed.** The cell did not start: `cannot open the data …: the disk is full`. It had 60 MB free for a store of 90 MB.

**Cause.** The salvage deletes the old store's files as it passes them. But the new store let 32 MB or more of flushes pile up, and then rewrote them in the background, which takes their room twice.
A log of each step showed up to 89 MB waiting so. The failed run itself had no such log.

**Fix.** When room is short, each batch is compacted at once, just after the old files have gone.

**Test.** The same one, unchanged. It needs the compaction to fall at a bad moment, so it passed 5 runs of 5 without the fix. With it 27 of 27 passed on a crowded machine, and the 19 that were logged had at least 15 MB to spare.

**Wrong in the manual.** Half of `--memory` was not enough for a small cell. The old files at the damage and at the copy's front take about 45 MB there.
