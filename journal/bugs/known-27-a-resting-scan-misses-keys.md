# A cluster client's `SCAN` misses keys if it rests while leaders change

**Partly open.** **Found by** a model, in the project's own docs and journal.

**How it showed.** A scan that rested for 120 s before its last cell, which was drained meanwhile, gave 55 of 90 keys and no error.

**Cause.** A cell [dropped its old share](scan-1-a-cluster-scan-misses-keys.md) when a walk began after 75 s without any.

**Fix.** A cell also keeps its share until a scan has come to it. So a scan may rest for any time if no other runs meanwhile, or ran in the 75 s before it began.

**Cost.** After a scan that was given up, or a restart, one more scan can give twice the keys whose leader has changed.

**Open.** No request says which scan it belongs to, so another client's walk of that cell counts too. So does the same client's earlier scan, unless scans paused between the two: a lone client that scanned twice, and rested for 80 s in the second, got 63 of 90 keys.
Redis lets a scan repeat keys, so a full fix is possible, at these prices:

| option | why not |
| --- | --- |
| Never drop a share | After a few restarts each cell lists every key, for good. A program that scans one cell and sends it those keys then always gets `MOVED`. |
| Keep it while a connection that has scanned is open | Leaders mostly change at a restart, which closes those. A pool's idle connection would keep repeats for ever. |
| Count each cell's walks, and drop a share only when the counts are equal | One client that has walked two cells and another that has walked the third look like one whole scan. A scan that was given up would keep repeats for ever. |
| Give the resting scan an error | Its next request is `SCAN 0`, perhaps on a new connection, just like a new scan's. All of those would have to fail, for ever. |

**Tests.** `scans::a_scan_has_every_key_though_it_rests_for_minutes_while_leaders_change` in `sessions`. **Expected to fail:** the two `scans::a_resting_scan_has_every_key_though_another_…`.
