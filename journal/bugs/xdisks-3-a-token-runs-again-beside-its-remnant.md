# xdisks-3: a token runs again while its write waits in a remnant

**Found by** the tester of disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship appended to a document with `MESH ONCE`. The document's text was then damaged, and the ship was started with `--accept-data-loss`. The client made the document anew and repeated the token.
Once linked, both cells had the append twice. Without the new document the repeat got `ERR`, and so did every later one, though the first write came back.

**Cause.** A token whose write the replica lacks, and no cell in reach has, runs again. Nothing asked whether a remnant still held that write.

**Fix.** A write that a remnant may bring back does not count as absent, and its token gets `UNCERTAIN`. Once the remnant is merged, it gets its first reply.
A write whose own payload is damaged is not such a write, so its token runs again as before.

Tokens are checked with keys locked, and remnants are locked while they merge. So the check reads outlines of the remnants, under a lock of their own. They stay as long as the remnants' note does,
since a restart also loads the remnants that were given up.

**Test.** `damaged_files::a_token_whose_write_waits_for_a_damaged_value_does_not_run_again`.

**Cost.** Such a token cannot run in the dark. If its write never comes back, it gets `UNCERTAIN` until all of the cell's remnants are merged or given up.
