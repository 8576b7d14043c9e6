# disk-4: after a failed sync, reads close their connections

**Found by** testing the storage fixes.

**How it showed.** Each read of the key whose write had failed closed its connection, and redis-py sent an `INCR` behind it six times.

**Cause.** The reply waited for a place in the log that would never be synced.

**Fix.** Such a read gets `MISCONF`.

**Test.** `failing_disks::a_read_of_a_write_that_was_never_saved_is_refused_and_keeps_its_connection`.

**Cost.** None.
