# `undelete` counted a document's increment twice

**Found by** a model tester, on real cells. No release had it.

**How it showed.** A dark ship added 5 to a 10 inside an array, and was backed up. A depot deleted the document, and the ship returned. An undelete from both backups gave 20.

**Cause.** The ship's run outlives the deletion, but inside an array it does not make the key exist. The estate listed it again.

**Fix.** Of a run that is still stored, an estate takes only what lies below its cut. A fold would hide which runs it holds, so a round folds no number of a document that shows nothing.

**Cost.** Such a leftover keeps its runs and cuts, in place of one fold, until the key is written or deleted.

**Test.** `revival_edges::a_saved_increment_that_outlived_the_deletion_counts_once` in `types`.
