# A cluster client's `SCAN` misses keys if it rests while leaders change

**Open.** No fix was tried. **Found by** a model, in the project's own docs and journal.

**Shows as:** a scan that rests for 120 s before its last cell, which is drained meanwhile, gives 55 of 90 keys and no error. After a rest of 20 s it gives all.

**Cause.** A cell [drops its old share](scan-1-a-cluster-scan-misses-keys.md) when a walk begins after 75 s without any.

**Two histories look alike:** a client rests between two cells, or one client stops and another begins at the next cell. Never dropping a share would mend it, with ever more repeats.

**Expected to fail:** `scans::a_scan_has_every_key_though_it_rests_for_minutes_while_leaders_change` in `sessions`.
