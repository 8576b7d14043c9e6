# storage-14: a large key's first index overruns memory (open)

**Found by** the list of known bugs of 0.3.0.

**How it shows.** After a salvage, the first count or rank of 3 million members took a cell with 256 MiB to 661 MiB.

**Cause.** `Overlay::ensure_index` gathers all entries at once.

**Not reached.** Building it in steps needs a stored mark of how far it has come, and counts that wait meanwhile.

**Test.** `room::a_large_key_gets_its_first_index_within_memory` is expected to fail.
