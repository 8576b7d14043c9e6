# wtools-3: a backup that waited for its turn is read by a wrong clock

**Fixed. Found by** testing the tools. The fix of [vtools-4](vtools-4-a-backup-is-read-by-a-wrong-clock.md) fell short.

**How it showed.** A ship's machine was a day fast, and its backup waited 70 s behind another. The export of that backup had 0 of 100 live keys, and exited 0.

**Cause.** The backup took its time before it waited. The cell saved a later time meanwhile, so the corrected clock lay before that floor, and the machine's own was believed.

**Fix.** The time is taken once the cell's copy is ready.

**Test.** `operations::a_backup_that_waits_for_its_turn_is_dated_after_that` fails without the fix.

**Cost.** None.
