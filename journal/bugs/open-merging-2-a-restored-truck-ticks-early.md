# open-merging-2: a restored or copied truck ticks writes that no depot has

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/merging`.

**Breaks** P149, "never 1 early", and P151. `sent.md` says only that a restored cell may give 0.

Two trucks are dark together. One is restored from its backup, or its folder is copied with nothing lost, and it catches up from the other. Meanwhile it forwards its clients' writes to that neighbour.
`SET` gives `OK`, and `MESH SENT` gives **1** for the key. `MESH UNSENT` lists none of them, and says `complete`. No depot is in reach, and none has any. `WAIT 1 … CORE` rightly gives 0.

Every write got the tick, for all the 25 s that were watched: 40, 38 and 27 after a restore, and 39 and 28 after a copy. A truck that only restarts gave 0 of 123, twice.
The ticks last until the catch-up brings the writes back, and that was 3 s with a fast radio.

**Cause,** read. `judge` (`session/src/commands/sent.rs:36`) takes a range for served if the map says `Active`. It is meant to give nil where the cell forwards, but a cell on an old disk forwards ranges that are active.
The replica has nothing of the key, so it passes for one that was never written. The interface speaks of changes "that this cell has", but the client sees its own answered write ticked.

**Script.** `a_restored_truck_ticks_writes_that_no_depot_has.py`, with `copy` for the second way.
