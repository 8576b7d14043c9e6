# mesh-12: `MESH RESTOREVOTERS` aborts the cell

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The first depot had been drained, retired and taken out of the cluster file. The remaining one lost its disk, and `MESH RESTOREVOTERS`
aborted it.

**Cause.** The first map was made of the founders that were still in the file, and none was.

**Fix.** If no founding core cell is left, the file's core cells take their place. Where founders are gone but still in the file, the command is still
refused, since one of them may have the data. Its error now says to take them out of the file.

**Test.** `growing::an_operator_starts_empty_after_the_first_depot_has_left_the_cluster_file`, which fails on 0.3.0.

**Cost.** None.
