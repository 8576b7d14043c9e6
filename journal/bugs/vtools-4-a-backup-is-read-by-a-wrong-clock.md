# vtools-4: `export --backup` goes by a clock that the cell had corrected

**Found by** testing the tools.

**How it showed.** A ship's machine was a day fast. The export of its backup left out 100 keys that had ten hours to live.

**Cause.** The backup's time is by the machine's clock, and the data was read as of that time.

**Fix.** That time is corrected by what the cell had saved of its clock, as at a start. So earlier backups are read rightly too. The time that the export prints is still the machine's.

**Test.** `operations::the_backup_of_a_ship_whose_clock_is_fast_is_read_by_the_corrected_time` fails without the fix.

**Cost.** None.
