# tools-2: an upgrade runs the voters' old log under new rules

**Found by** testing the operator's tools.

**How it showed.** A ship had once had a new disk. After the upgrade its stock was held back, and while it was dark `STOCK.RECLAIM` let 90 units be issued twice.

**Cause.** The fix of tokens-S4 gave stored changes another effect, and a voter runs its log again at each start.

**Fix.** The Raft file has format 2. A voter with an older one keeps only its group, and the voters are founded again from the map that they had saved. Keeping each old rule beside the new one was rejected, since every later fix to the map would need that too.

**Test.** `releases_in_the_dark::the_voters_of_the_third_release_go_on_from_their_map_and_not_from_their_log`, on folders that 0.3.0 wrote.

**Cost.** After the upgrade the map cannot change until all voters run, or `MESH RESTOREVOTERS` is sent.
