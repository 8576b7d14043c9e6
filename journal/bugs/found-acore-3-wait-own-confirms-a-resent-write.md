# found/acore-3: `WAIT OWN` confirms a resent write that no other cell has

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** At a ship with a backlog, a connection broke during `SET k v NX; WAIT 1 3000 OWN`. The client sent both again. The second try changed nothing, and `WAIT` gave 1, while the only other cell lacked the key.

**Cause.** A write that changed nothing rested only on what the cell had run for other cells, and on the writes of cells whose answers were lost. A first try of the cell's own client was neither. With nothing to follow, `WAIT` counts the linked cells.

**Fix.** The connection notes the ranges of such a write, with those of the keys that its script found. Its next `WAIT OWN` asks the replica what it has there of any run of this cell, and of the cells that this one has forwarded to, and follows that.

**Not chosen.** Noting every write's number by hash slot is finer. But it costs every write, a restart forgets it, and a second try that waits for the first one's lock can look before the first is noted.

**Cost.** After a write that changed nothing, `WAIT OWN` also waits for other clients' writes to that range at this cell, up to the `WAIT`.

**Scripts.** One whose second try returns early shows nothing of the other ranges that its first try wrote. So after a script that changed nothing, `WAIT OWN` follows all that the cell has written or forwarded.

**Left.** A second try that changes some key, and not all those of the first. A token covers that.

**Tests.** `confirming::wait_own_after_a_write_that_changed_nothing_follows_its_first_try` and `confirming::wait_own_after_a_script_that_returned_early_…` in `sessions`.
