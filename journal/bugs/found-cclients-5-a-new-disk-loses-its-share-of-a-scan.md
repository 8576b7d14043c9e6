# cclients-5: a cluster client's `SCAN` missed keys after a depot's new disk

**Fixed but for one case. Found by** a model tester, in 2 runs of 2. 0.6.0 has it too.

**How it showed.** Three cluster ports were walked, and the fourth was wiped and started. Its walk ended with 477 of 600 keys in all.

**Cause.** A cell's [share of a scan](scan-1-a-cluster-scan-misses-keys.md) was only a note on its own disk.

**Fix.** Each cell remembers what it has shared out to the others, until the scans have ended. Before its first page after a start, a cell asks them all for that. This covers an old disk too.

**Left.** They keep it in memory, so it is lost if every cell that the scan has walked restarts too.

**Cost.** One question of protocol 7, once in a run.

**Test.** `scans::a_scan_has_every_key_though_its_last_cell_is_back_on_an_empty_or_old_disk` in `sessions`.
`scans::a_scan_has_every_key_though_its_last_cell_is_back_on_an_empty_disk_and_the_walked_ones_have_restarted` is expected to fail for what is left. It gets 55 of 90 keys.
