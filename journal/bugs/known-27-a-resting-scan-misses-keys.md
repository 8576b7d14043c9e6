# A cluster client's `SCAN` misses keys if it rests while leaders change

**Partly open.** **Found by** a model, in the project's own docs and journal.

**How it showed.** A scan that rested for 120 s before its last cell, which was drained meanwhile, gave 55 of 90 keys and no error.

**Cause.** A cell [dropped its old share](scan-1-a-cluster-scan-misses-keys.md) when a walk began after 75 s without any.

**Fix.** A cell also keeps its share until a scan has come to it. So a scan may rest for any time if no other runs meanwhile, or ran in the 75 s before it began.

**A second fix.** Another client's walk of that cell counted too, and so did the same client's earlier scan: a lone client that scanned twice, and rested for 80 s in the second, got 63 of 90 keys.
Each cell now counts the walks that have begun and ended there, and gives those with its answer to a share. After a pause, shares are dropped only if all counts are equal, or have been found unequal for an hour.

**Cost.** For an hour after a scan that was given up, or a restart, scans can give twice the keys whose leader has changed. The first page after a pause takes one more round trip.

**Open.** No request says which scan it belongs to. So a resting scan still loses its shares when that hour ends, or if another client's partial scan evens the counts out.
Redis lets a scan repeat keys, so a full fix is possible, at these prices:

| option | why not |
| --- | --- |
| Never drop a share | After a few restarts each cell lists every key, for good. A program that scans one cell and sends it those keys then always gets `MOVED`. |
| Keep it while a connection that has scanned is open | Leaders mostly change at a restart, which closes those. A pool's idle connection would keep repeats for ever. |
| Wait for equal counts without end | One client that has walked two cells and another that has walked the third look like one whole scan. A scan that was given up would keep repeats for ever. |
| Give the resting scan an error | Its next request is `SCAN 0`, perhaps on a new connection, just like a new scan's. All of those would have to fail, for ever. |

**Tests.** `scans::a_scan_has_every_key_though_it_rests_for_minutes_while_leaders_change` in `sessions`. The two `scans::a_resting_scan_…` and `scans::a_scan_that_rests_in_the_middle_…` show the second fix.
`scans::a_scan_has_every_key_though_it_rests_…` shows what stays.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
