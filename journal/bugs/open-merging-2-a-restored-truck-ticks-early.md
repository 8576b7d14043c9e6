# open-merging-2: a restored or copied truck ticks writes that no depot has

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/merging`.

**Breaks** P149, "never 1 early", and P151. `sent.md` says only that a restored cell may give 0.

Two trucks are dark together. One is restored from its backup, or its folder is copied with nothing lost, and it catches up from the other. Meanwhile it forwards its clients' writes to that neighbour.
`SET` gives `OK`, and `MESH SENT` gives **1** for the key. `MESH UNSENT` lists none of them, and says `complete`. No depot is in reach, and none has any. `WAIT 1 … CORE` rightly gives 0.

Every write got the tick, for all the 25 s that were watched: 40, 38 and 27 after a restore, and 39 and 28 after a copy. A truck that only restarts gave 0 of 123, twice.
The ticks last until the catch-up brings the writes back, and that was 3 s with a fast radio.

**Cause,** read. `judge` (`session/src/commands/sent.rs:36`) takes a range for served if the map says `Active`. It is meant to give nil where the cell forwards, but a cell on an old disk forwards ranges that are active.
The replica has nothing of the key, so it passes for one that was never written. The interface speaks of changes "that this cell has", but the client sees its own answered write ticked.

**Script.** `a_restored_truck_ticks_writes_that_no_depot_has.py`, with `copy` for the second way.

**Fix.** The answer no longer asks why a range is forwarded. It looks at what the cell's clients were given by neighbours: the floors of a range whose server is a field cell, and the writes that such a cell ran, which `WAIT`'s notes keep across restarts.
A key gives 0 until the replica has those, or a home does. A walk cannot name such keys, and says that it is not complete. A damaged range gives 0 too.

| not chosen | why |
| --- | --- |
| 0 or nil wherever the range is not served | Each plain restart would take all ticks away for a moment. And the false tick would come back once the neighbour has gone and the truck serves in the dark. |
| A note for each forwarded key | A second sync for each such write. |

**Test.** `sent::a_write_that_a_neighbour_has_run_is_unsent_also_once_that_has_gone`.

**Cost.** `MESH SENT` takes the router's lock once for each key. After a restart the keys of those writes are not known, so their whole range gives 0 until they come.
