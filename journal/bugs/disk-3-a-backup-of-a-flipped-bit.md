# disk-3: `backup` copies a damaged table and reports success

**Found by** testing the storage fixes.

**How it showed.** The backup restored none of 20 keys, while the cell mended itself from a spare.

**Cause.** The manifest's checksums were made from the damaged bytes.

**Fix.** `backup` opens the copy and reads every row. If that fails it keeps the copy, and exits with an error.

**Test.** `bad_disks::a_backup_of_a_damaged_store_is_not_reported_as_done`.

**Cost.** A backup reads its data once more.
