# open/clients 6: `XREAD BLOCK` on a cluster port sleeps through its entry

**Found by** a model, as tester of 0.8.0.

**How it showed.** After another depot had become the leader, 83 of 100 readers still waited a minute after their entry.

**Cause.** The bell listened at the new leader, but the look read this cell's own replica. It came before the entry had merged there, and no later bell rang for it.

**Fix.** A key's bell listens where it does on the ordinary port: at the cell's own replica if it has one. A look is routed the same way on both.

**Test.** `a_reader_that_waits_at_an_earlier_leader_…` in `sessions/leaders.rs`.

**Cost.** A client that waits at an earlier leader wakes one window later.
