# tokens-F7 and X41: a consumer may not be told of a snapshot that nothing gives away

**Found by** the list of promises.

**What was tried.** A consumer read a write that the snapshot then took, in two ways. If it had asked for a page since the write, its cursor names a write that the cell lacks. If not, it read the write for its last page, which comes
again after any restart. `changes::a_key_that_was_read_after_an_unnoticed_snapshot_is_listed_or_rescanned` in `sessions` has both, and passed with no change.

The simulator's watched seeds start cells on such snapshots, and excuse no consumer for them. The first 100 pass.

**The case that stays open.** The consumer's first call after the snapshot goes to another replica. That one takes itself for lagging, and cuts the cursor back to what it has, so the cursor no longer names the lost write.
`changes::so_is_one_whose_consumer_goes_on_at_another_home` is expected to fail.

**No fix was built.** That replica cannot tell a lost write from one that is still on its way. A rescan whenever a replica lacks what the consumer was told would come with most changes of replica in plain use.
Keeping such writes in the cursor would help only a consumer that returns to their cell. A whole fix must ask that cell for them, and remember the question while it is dark.
