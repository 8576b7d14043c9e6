# storage-11: `export --backup` reads a damaged backup as whole

**Found by** the list of known bugs of 0.3.0.

**How it showed.** With one bit flipped it exited with 0 and gave 0 keys of 101.

**Cause.** It compared only lengths.

**Fix.** It compares every file's checksum.

**Test.** `operations::a_damaged_backup_is_refused_and_leaves_the_folder_empty`.

**Cost.** The backup is read once more.
