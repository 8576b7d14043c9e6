# ttools-13: a `RELEASE` or a move off a full disk never ends

**Found by** testing the operator's tools. The move was seen while another test was written.

**How it showed.** A minute after the release the ship was still leaving, and refused writes. A move off a full home left the new home `joining`. Nothing was lost.

**Cause.** A leaver asks the map to remove it only once it has saved that the homes have all its writes. A home vouches for a joiner only once it has saved the map that lists it. A full disk refused both notes.

**Fix.** While a cell leaves a range, or is a home of one that another cell joins, its notes may use the disk's reserve. One waits for the disk at a time.

**Test.** `disks::a_full_disk_hands_over_a_range_that_is_released_or_moved_and_drops_it` in `mesh` fails without the fix. The reproducing script passes for a release and for a drain.

**Cost.** None. A disk with no byte free still cannot save the notes, once its log's own space is used up.
