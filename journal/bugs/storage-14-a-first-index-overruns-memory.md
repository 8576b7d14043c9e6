# storage-14: a large key's first index overruns memory

**Found by** the list of known bugs of 0.3.0.

**How it showed.** After a salvage, the first count or rank of 3 million members took a cell with 256 MiB to 661 MiB.

**Cause.** `Overlay::ensure_index` gathered and sorted all entries at once, and one batch then wrote them all.

**Fix.** For a key that was stored with no index, the entries go straight to the store in batches of 1 MiB, and the buckets are read from their order there. They count only once the next write-back
has the tallies. Every new index first clears the entries that a crash may have left. Building it across several commands was considered first, and would have needed a stored mark and counts that wait.

**Test.** `room::a_large_key_gets_its_first_index_within_memory`, which also crashes between the entries and the tallies.

**Cost.** That first command writes and reads the entries before it answers. On a full disk the index is still built in memory.
