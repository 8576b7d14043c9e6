# storage-9: long members overrun memory at every start

**Found by** the list of known bugs of 0.3.0.

**How it showed.** 300 MiB in members of 2 MiB took a cell with 256 MiB to 1,100 MiB, and to 880 MiB at its next start.

**Cause.** A member is part of its row's key, and RocksDB keeps those of each table's ends in memory.

**Fix.** A client cannot add a member of over 64 KiB. Stored and merged ones can still be changed and removed. A small `max_manifest_file_size` was considered and left out: once the live part is larger, each change would write it all again.

**Test.** `room::a_long_name_cannot_be_added_but_one_that_was_merged_can_be_changed_and_removed`.

**Cost.** The limit. A store that has long members keeps their cost until they are deleted.
