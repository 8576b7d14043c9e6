# storage-13: running out of files stops writes until a restart

**Found by** the list of known bugs of 0.3.0.

**How it showed.** With a limit of 1,024 files, idle clients took them all for 3 s, and every later write got `MISCONF`.

**Cause.** Connections ignored the limit, and any error but a full disk was final.

**Fix.** Connections may take three eighths of the limit. After a shortage of files or memory the cell starts again in place.

**Test.** `failing_disks::a_cell_that_was_short_of_files_writes_again_by_itself`.

**Cost.** A cell with a limit under about 27,000 takes fewer than 10,000 clients.
