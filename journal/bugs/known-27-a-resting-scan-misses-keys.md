# A cluster client's `SCAN` misses keys if it rests while leaders change

**Open.** **Found by** a model, in the project's own docs and journal.

**Shows as:** a scan that rests for 120 s before its last cell, which is drained meanwhile, gives 55 of 90 keys and no error. After a rest of 20 s it gives all.

**Cause.** A cell [drops its old share](scan-1-a-cluster-scan-misses-keys.md) when a walk begins after 75 s without any.

**Two histories look alike:** a client rests between two cells, or one client stops and another begins at the next cell. The first needs the old share. The second gets keys twice with it, so a fix must give up that a scan of a calm cluster has each key once.

| option | why not |
| --- | --- |
| Never drop a share | It mends this. But after a few restarts each cell lists every key, for good. |
| Keep the old share for one more walk | Any other client's scan uses that up. |
| Keep it while a connection that has scanned is open | Leaders mostly change at a restart, which closes those. A pool's idle connection would keep repeats for ever. |

**Expected to fail:** `scans::a_scan_has_every_key_though_it_rests_for_minutes_while_leaders_change` in `sessions`.
