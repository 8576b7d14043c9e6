# disk-6: healthy cells go on forwarding writes to a home whose disk is full

Found by testing disks.

**How it showed.** With one depot's disk full, 74 of 180 writes at the other cells got `MISCONF`, for as long as that lasted. Every key had a healthy home.

**Cause.** The choice of a home did not know that one takes no writes.

**Fix.** After a `MISCONF`, a cell leaves that home wherever another in reach serves, until a probe finds it writable, unless only that home has what clients were shown ([sess-7](sess-7-reads-leave-a-full-home.md)). The writes that were under way still get the error: sent again, they could run after their session's later reads.

**Test.** `detours::a_home_whose_disk_is_full_is_left_for_one_that_takes_writes` in the `sessions` tests.

**Cost.** One more field in the answer to a probe.
