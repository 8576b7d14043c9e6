# The test of the manifest's size failed by chance

**Fixed. Found by** a run of the tests on a crowded machine.

**Cause.** RocksDB lets a manifest grow to six times what its live tables need. Other tests held up the shared threads for compaction, so up to 47 tables were live where 5 are usual, and the manifest reached 766 KiB.

**Fix.** `mending::the_manifest_that_each_flush_copies_stays_small` waits for compaction after each flush. Its load and its bound are the same.
