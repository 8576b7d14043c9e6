# A field cell keeps the end of its disk for its own writes

**Problem.** A ship's 270 photos filled the disk of a truck that held the same tag. In the dark the truck then refused 20 of 20 small writes, and the core had shown it as `linked` with no backlog.
Merges could even go 40% into the reserve at which clients' writes stop. That suits depots, which fill together and must get a deletion through. A field cell's priorities are the reverse: others' writes can wait at a home.

**Choice.** Each frame is let in only if it leaves the room, with all that is unflushed or staged counted against it (`replica/src/own_room.rs`). Windows, sweeps, neighbours and courier files all pass that one place.

| what else takes the disk | how it is held |
| --- | --- |
| fetched keys and receipts | They stop a little later than frames, so reads go on for a while after merging has stopped. One that cannot be merged is given to a home, as on a full disk. |
| a large value's pieces | They lie in the spool before any frame exists. A value that does not fit is thrown away as it arrives, and rejected. Leaving it on offer would never show that it has been deleted since. |
| a key on the stage | It cannot stop once it is shut, so its pieces count twice from their arrival, and its merge waits for the log to shrink. Without that wait, hashes of 90 MB left 2 MB of 250 free for a moment. |
| compactions | What one may copy counts as taken: all the store's tables, up to 16 memtables. Values of 1 KiB or more lie outside those. |
| stowed lots and fills | They need 4 GiB free. At first they only had to fit, and the compaction that later copied them all at once filled the disk, so that own writes were refused. |
| the log's segments | They shrink as they do on a nearly full disk. |
| garbage | Any disk with under 19% or 1.9 GiB free, beside what a compaction may copy, reclaims it at once, so that a deletion or a release lets merging go on. |

| option | why not |
| --- | --- |
| Refuse in `book_merge`, where room is booked already. | That also stops a shut key half way, and the merge that a client's own write needs. |
| Count the disk as full at a tenth, and let own writes use the reserve. | `health` means *unwritable* in some 50 places. |

**Showing it.** A link's backlog is the time that the line needs, which is nearly nothing on a fast one, and leaves out what has been sent and waits at the peer. So a home now also shows a field cell as `merging` once it has lacked a write for five readings.

**Not held.** A request that a dark neighbour forwards is this cell's own write: refusing it would also refuse the repeat of a token that has run.

**Tests.** `own_room` in `cells`, on a disk of 96 MiB. Without the rule, others' writes left 2.9 to 6.2 MB of the 10 MB.
