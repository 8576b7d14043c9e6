# disk-9: a disk that fails during a bulk load hands none of it over

**Found by** the tester of the storage fixes.

**How it showed.** A dark ship saved 60 MB within 2 s, and its sync then failed. Neither link nor courier carried that, though `courier pack` said so.

**Cause.** The store may trail the log by more than history keeps, and a failed replica cannot write back.

**Fix.** **Open, and not tried.** Keeping history back to the store would take memory that no budget covers. The writes are still in the log, so a copy of `data/` has them.

**Test.** `a_file_has_a_burst_that_outran_history_before_the_disk_failed` in the courier's tests is expected to fail.

**Cost.** None.
