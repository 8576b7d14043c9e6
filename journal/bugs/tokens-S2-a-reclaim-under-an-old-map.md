# tokens-S2: a reclaim under an old map gives one purse two takers

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship was released and held the key again while the heir was cut off. The heir reclaimed its share, and both issued it.

**Cause.** A field cell's purse was named by the cell alone.

**Fix.** It is named by the cell and its term, which ends when the cell leaves the range, is restored or gets a new disk. A reclaim names the terms
that it frees.

**Tests.** `stock::a_ship_that_holds_a_key_again_leaves_its_old_purse_to_a_reclaim_under_an_old_map` in `mesh`. It fails without the fix.

**Cost.** A ship's share is out of use after a release until it is reclaimed. The map keeps one version for each field cell that has left a range.
Stored maps of 0.3.0 decode, but `Remove`, `Announce`, `Restored`, `HeardOut` and a retirement now give another map than they did, so a Raft log of
0.3.0 must not be replayed.
