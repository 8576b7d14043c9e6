# cclients-5: a cluster client's `SCAN` missed keys after a depot's new disk

**Fixed. Found by** a model tester, in 2 runs of 2. 0.6.0 has it too.

**How it showed.** Three cluster ports were walked, and the fourth was wiped and started. Its walk ended with 477 of 600 keys in all.

**Cause.** A cell's [share of a scan](scan-1-a-cluster-scan-misses-keys.md) was only a note on its own disk.

**Fix.** Each cell remembers what it has shared out to the others, until the scans have ended. Before its first page after a start, a cell asks them all for that. This covers an old disk too.

At first they kept it in memory, so it was lost if every cell that the scan had walked restarted too: 55 of 90 keys. It is now a note, which is written only when it changes.
A cell also asks each other one that it has not heard from since its start, and not only those that were running at its first page.

**Cost.** One question of protocol 7, once in a run.

**Test.** `scans::a_scan_has_every_key_though_its_last_cell_is_back_on_an_empty_or_old_disk` in `sessions`.
`scans::a_scan_has_every_key_though_its_last_cell_is_back_on_an_empty_disk_and_the_walked_ones_have_restarted` has the restarts.
