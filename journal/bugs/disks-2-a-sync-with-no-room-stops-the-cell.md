# disks-2: a sync of the log that found no room stopped the cell for good

**Fixed. Found by** `make failed-calls`, in 12 of its first 1,110 cases.

**Showed as** "the disk failed: the log's sync: the disk is full" until an operator restarted the cell. A thin volume or a network disk reports a lack of room only at the sync.

**Cause.** A failed sync must not be tried again, since the kernel may have dropped its pages. Only a start can go on, and nothing made one, as in [power-4](found-power-4-a-full-moment-in-a-fill.md).

**Fix.** Every step that cannot be repeated fails in the same way for lack of room (`StorageError::cutting_short`), and the cell starts itself again once it can write and sync a file.

Reusing a segment is such a step too: after its rename, a second try found no file, and took that for a failed disk. Removing one can now be repeated.

**Test.** `failed_calls::a_cell_goes_on_by_itself_after_its_log_had_no_room_for_a_sync`.
