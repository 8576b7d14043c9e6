# disk-9: a disk that fails during a bulk load hands none of it over

**Found by** testing the storage fixes.

**How it showed.** A dark ship saved 60 MB within 2 s, and its sync then failed. Neither link nor courier carried that, though `courier pack` said so.

**Cause.** The store may trail the log by more than history keeps, and a failed replica cannot write back.

**Fix.** When a snapshot is wanted, the store takes no writes and history does not reach back to it, history is made anew from the log's synced entries. It begins after a gap, so each reader starts again
from the store, and it is kept whole until a write-back succeeds. That also serves a start on a disk too full to store what it replayed.

Keeping history back to the store at all times was rejected: it takes memory from every healthy cell, or slows its bulk loads.

**Tests.** `a_file_has_a_burst_that_outran_history_before_the_disk_failed` in the courier's tests, and `recovery::a_failed_disk_sends_a_burst_that_outran_history` in `links`. Both fail without the fix.
A test with real cells passed without it, since a write-back came in time, and was dropped.

**Cost.** None on a sound disk. A failed one holds the burst in memory beside its budget, and its subscribers are closed once.
