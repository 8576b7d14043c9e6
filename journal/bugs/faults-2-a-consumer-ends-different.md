# faults-2: a consumer of changes ended different from the store

**Fixed, as far as it can be reproduced.** **Found by** `cellmesh faults --seed 1` on 0.5.1, once, in its first round.

**How it showed.** A minute after the last write, a consumer at a ship still differed from all replicas on 6 of 3,779 keys. All six had one tag, which the ship did not hold.
The round had partitions, couriers, and a home that was stranded and killed while a slot moved from it. No disk was lost.

**Cause.** The suite's consumer read all its keys for any rescan, and kept the reads of a page that it gave up. [Each could leave an old value for good](../feed-of-changes.md#a-cursor-never-runs-ahead-of-the-reads).
These steps give the same picture on real cells:

1. A home reaches only ships, and takes writes. A ship's consumer reads them there.
2. That home goes dark, and the tag's other slot needs a rescan. So the consumer reads all its keys at a home that lacks those writes.
3. The first home returns before the consumer's next page. The cursor still vouches for the writes, so their keys are never listed again.

On 0.5.1, all six consumers at ships then kept old values of all 40 keys. With the fixes, none of 18 kept any. The run that first failed left no trace of its pages, so nothing proves that it took these steps.

**What did not show it.** The same faults by chance, with keys that are written only briefly: 128 consumers on 0.5.1 all ended equal. A consumer that turns one more page before the home returns is set right there.

**Tests.** `tests/promises/check.py --trials rescans,following --seconds 0 --copies 3`. The first trial fails on 0.5.1.
