# disk-5 and X19: half a transaction is in `lost_disks`, but not in `lost_writes`

**Found by** the tester of the storage fixes.

**How it showed.** Damage took one key of a dark ship's transaction. The ship was listed as `damaged`, and no range was named. The same holds for the cases at the end of monitoring.md's section on lost writes.

**Cause.** `lost_writes` had only writes that a home was told of and waited for.

**Fix.** Once its refill has ended, a damaged cell notes its own writes that it had known in the dropped part, and still lacks, as lost. A depot tells the other depots as it does of any such writes. A field cell's word goes towards the
core with what it passes on of its neighbours, which now says whether writes are lost.

A field cell's courier file now begins with the writes of its own that it brings. If only a part can be unpacked, the core waits for the rest as after a link that broke.

**Still open, and not tried.** A depot does not tell field cells of its writes in ranges that they do not hold, so half a transaction that reached only them is not listed. Nor is one whose rest only a cell knew of that was lost too.
`damaged_files::a_lost_depots_transaction_whose_half_reached_only_a_ship_is_listed` is expected to fail. The second case has no test.

**Tests.** `damaged_files::a_transaction_that_damage_tears_is_listed_with_its_range` and `operations::what_a_courier_file_that_is_cut_short_lacks_is_listed_once_its_ship_is_lost` fail without the fix.

**Cost.** Knowledge does not say which keys a write changed, so a range is listed even if its unsent writes all lay beside the damage. Other ranges of that run are listed until their backlog has come.
