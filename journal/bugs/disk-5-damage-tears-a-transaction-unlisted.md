# disk-5 and X19: half a transaction is in `lost_disks`, but not in `lost_writes`

**Found by** the tester of the storage fixes.

**How it showed.** Damage took one key of a dark ship's transaction. The ship was listed as `damaged`, and no range was named. The same holds for the cases at the end of monitoring.md's section on lost writes.

**Cause.** `lost_writes` had only writes that a home was told of and waited for.

**Fix.** Once its refill has ended, a damaged cell notes its own writes that it had known in the dropped part, and still lacks, as lost. A depot tells the other depots as it does of any such writes. A field cell's word goes towards the
core with what it passes on of its neighbours, which now says whether writes are lost.

**Test.** `damaged_files::a_transaction_that_damage_tears_is_listed_with_its_range` fails without the fix.

**Cost.** Knowledge does not say which keys a write changed, so a range is listed even if its unsent writes all lay beside the damage. Other ranges of that run are listed until their backlog has come.
