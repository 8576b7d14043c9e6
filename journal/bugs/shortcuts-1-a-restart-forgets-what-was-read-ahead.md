# shortcuts-1: a restart forgets what was read ahead

Found by the list of known bugs.

**How it showed.** A client read a ship's writes ahead of their backlog. After the depot's restart it replaced and deleted them, and they came back everywhere.

**Cause.** A fetched key was only in memory, and those that had been spilled to the disk were deleted at the next start.

**Fix.** Each fetched state is logged as a note before it is shown, and a start takes the notes up. A reply that shows a fetched key waits until the notes are synced.

A disk that takes no note cannot remember what it showed, so its cell refuses such reads. That would have shut a full depot's changing keys at once, so notes may take a little of the reserve.
Showing the key from memory was rejected: a restart is the very cure for a failed disk.

**Tests.** In the links' `ahead`: `a_write_replaces_what_its_cell_read_ahead_before_it_lost_power` and `fetched_keys_take_only_a_little_of_a_full_disk`. `more_keys_are_read_ahead_than_memory_holds`
asserted that a restart deletes the notes. It now asserts that the keys outlast one, and that their notes go once they are merged.

**Cost.** A logged note for each fetch that brings news, and one sync before its first reply. A cell with a failed disk, or one that has been full for long, gives `BEHIND` for keys that have changed.
