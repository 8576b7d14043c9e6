# xdisks-3: a token runs again while its write waits in a remnant

**Found by** testing disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship appended to a document with `MESH ONCE`. The document's text was then damaged, and the ship was started with `--accept-data-loss`. The client made the document anew and repeated the token.
Once linked, both cells had the append twice. Without the new document the repeat got `ERR`, and so did every later one, though the first write came back.

**Cause.** A token whose write the replica lacks, and no cell in reach has, runs again. Nothing asked whether a remnant still held that write.

**Fix.** At first, a write that a remnant might bring back did not count as absent. Now a damaged value [stays as a version without its payload](../damage.md#a-lost-payload-is-a-version).
The cell still has the write, so its token gets its first reply.

**Test.** `damaged_files::a_token_whose_write_waits_for_a_damaged_value_does_not_run_again`.
