# storage-12: the second start on a full disk fails

**Found by** the list of known bugs of 0.3.0.

**How it showed.** Something else took the megabyte that the first start had freed.

**Cause.** The ballast was made again only with 256 MiB free.

**Fix.** It takes back at once what the opening has left.

**Test.** `bad_disks::a_full_disk_refuses_writes_serves_reads_and_keeps_what_it_saved` now starts three times, with the disk filled before each.

**Cost.** None.
