# open-checks-6: the spares of fetched keys take a ship's own room

**Mended.** Found by CI: `own_room::fetched_keys_leave_it_too_…` failed with "only 9854456 bytes are free", of the 10,066,329 that a disk of 96 MiB keeps.

**Cause, by a listing of the disk.** Fetched keys are notes, and a table of notes has a spare as large as itself. That is made up to 10 s after the flush, even in the ship's own room, and nothing had counted it.
So fetches went on against room that was owed. The test passed only while its check came before the spares.

A reader that asked for `disk_free_bytes` every 3 ms then showed three smaller gaps in the account.

| gap | up to | fix |
| --- | --- | --- |
| Spares that are not made yet | 1.7 MB | Those that are made whatever the room count in the store's upkeep. |
| RocksDB takes a table's blocks before it writes them, so a new compaction counted twice. | 1 MB | Its tables count by their blocks. |
| The free bytes and the upkeep were of different moments. | 0.8 MB | A figure holds only while about as much is free. |
| The last write that is let in has the log make a segment. | 0.5 MB | Others' writes leave room for one. |

By reading, the joining of blob files could take from that room too. It now leaves it.

**Not chosen.** Such spares could wait for room, as those of large tables do. A ship that has stopped merging would then have no second copy of its notes and its manifest, for as long as that lasts.

| eight runs at once on four processors | failed | with a check 8 s later too | least free |
| --- | --- | --- | --- |
| before | 7 of 32 | 10 of 16 | 8.6 MB |
| with the first fix | | 0 of 24 | 9.4 MB |
| with all | | 0 of 16 | 10.8 MB |

**Cost.** A field cell stops others' writes 512 KiB sooner. With under 4 GiB free, a look at the store also lists its spares, and each question about room asks the kernel twice more. Neither was timed.

**Test.** That test now also waits for the spares, and checks the room again.
