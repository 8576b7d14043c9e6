# faults-2: a consumer of changes ended different from the store

**This is open: two causes that fit it are closed, but no run has shown that it had one of them.** **Found by** `cellmesh faults --seed 1`, once, in its first round.

**How it showed.** A minute after the last write, a consumer at a ship still differed from all replicas on 6 of 3,779 keys. All six had one tag, which the ship did not hold.
The round had partitions, couriers, and a home that was stranded and killed while a slot moved from it. No disk was lost.

**Cause.** It is not traced. That round had passed in every earlier run, and the check of the promises has not shown it. So it is not known whether the fixes of [tokens-F7](tokens-F7-no-rescan-after-an-unnoticed-snapshot.md)
or [sessions-12](sessions-12-a-move-shuts-a-range.md) caused it, which came shortly before. Reading both showed no way. The suite's consumer also keeps its cursor for as long as any read of a page is refused, which would look the same.

The suite's consumer read all its keys for any rescan, and kept the reads of a page that it gave up. [Each could leave an old value for good](../feed-of-changes.md#a-cursor-never-runs-ahead-of-the-reads), at a ship that
does not hold the tag, when a home goes out of reach and a move causes a rescan. That round had all of these. The suite now prints a differing consumer's last page and error, which tell a stuck one from one that missed a change.

**Test.** It has none of its own.
