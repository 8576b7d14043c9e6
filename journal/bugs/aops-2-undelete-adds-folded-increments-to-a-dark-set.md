# `undelete` added old increments to a dark `SET`

**Found by** a model tester, on real cells. 0.6.0 did not have it.

**How it showed.** A counter was backed up at 10, added to, and folded. A dark ship set it to 100. After `DEL` and `undelete` it was 110. The wider test then showed that a dark deadline spared such increments too.

**Cause.** The ship had seen only the fold, so nothing that it wrote named the backup's runs.

**Fix.** A legacy keeps its round. If a later round has closed over it, every replica had it. So any rival takes it, and so does a deadline that covers the closing.

**Test.** `random_revivals::a_number_from_an_older_backup_merges_as_it_would_have` in `types`.
