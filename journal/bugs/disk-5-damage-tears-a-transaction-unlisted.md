# disk-5 and X19: half a transaction is in `lost_disks`, but not in `lost_writes`

**Found by** the tester of the storage fixes.

**How it showed.** Damage took one key of a dark ship's transaction. The ship was listed as `damaged`, and no range was named. The same holds for the cases at the end of monitoring.md's section on lost writes.

**Cause.** `lost_writes` has only writes that a home was told of and waited for.

**Fix.** **Open, and not tried.** The ship would have to tell its homes of the knowledge that it dropped.

**Test.** `damaged_files::a_transaction_that_damage_tears_is_listed_with_its_range` is expected to fail.

**Cost.** None.
