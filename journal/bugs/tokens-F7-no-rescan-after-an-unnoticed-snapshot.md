# tokens-F7 and X41: a consumer may not be told of a snapshot that nothing gives away

**Found by** the list of promises. No case has been shown.

**What was tried.** A consumer read a write that the snapshot then took, in two ways. If it had asked for a page since the write, its cursor names a write that the cell lacks. If not, it read the write for its last page, which comes
again after any restart. `changes::a_key_that_was_read_after_an_unnoticed_snapshot_is_listed_or_rescanned` in `sessions` has both, and passed with no change.

The simulator's watched seeds start cells on such snapshots, and excuse no consumer for them. The first 100 pass.

That is no proof, so the manual keeps its warning.
