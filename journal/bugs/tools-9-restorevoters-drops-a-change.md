# tools-9: `RESTOREVOTERS` drops a confirmed `RETIRE`

**Found by** testing the operator's tools.

**How it showed.** The leader answered `OK` and was lost at once. Another voter restarted, so the operator restored the voters. The retired ship was linked again.

**Cause.** A new group started from the latest map that was known to be committed. The others had the entry, but not that word. The fix of mesh-5 made this way common.

**Fix.** The founder asks each new voter for the map that its whole log leads to, and takes the latest that has all known decisions. Each such entry was answered `OK` or
`UNCERTAIN`, so it may take effect.

**Test.** `restored_voters_keep_a_change_that_only_their_logs_have` in the voters' tests.

**Cost.** One more round trip for a founding, and a new message between core cells.
