# storage-3: `courier pack` on a bad disk leaves out saved writes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** It exited with 0, and the file had 0 of 200 writes.

**Cause.** It packed the store, which a full or failed disk keeps behind the log.

**Fix.** The rest is added from history, as chunks that build on the store's. If history does not reach that far, the command fails.

**Test.** `failing_disks::a_courier_file_from_a_failed_disk_has_every_saved_write`, and `a_file_has_the_writes_and_removals_that_a_full_disk_keeps_out_of_the_store` in the courier.

**Cost.** None on a sound disk. The file's format is the same.
