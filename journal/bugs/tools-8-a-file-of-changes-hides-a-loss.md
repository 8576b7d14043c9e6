# tools-8: a home that has lost confirmed writes accepts a `--changes` file

**Found by** testing the operator's tools.

**How it showed.** A depot was restored from before 50 of a ship's writes. `unpack` of the ship's changes exited with 0, and the depot had 1 of 51 keys.

**Cause.** Only a range with news got a chunk, and only a chunk says what its reader must know.

**Fix.** The file ends with an empty chunk for each range in which it leaves out writes of the ship's own.

**Test.** `operations::a_file_of_changes_is_refused_by_a_home_that_has_lost_what_it_leaves_out`.

**Cost.** Some tens of bytes for each range, and the homes of those ranges must be in reach of `unpack`.
