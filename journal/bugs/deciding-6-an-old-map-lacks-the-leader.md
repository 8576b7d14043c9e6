# deciding-6: a cell whose map lacks the new leader cannot decide

**Found by** reading, on 0.6.0.

**Shows as** `BEHIND` for locks and pops, until the new map comes.

**Cause.** The old leader sends the request back, and the asking cell knows no other.

**Fix.** Work that has kept coming back for 1.3 s insists, and its home takes the lease. So each such decision takes that long until the map comes.

**Left.** If that home's own map lacks the leader too, it cannot ask it to give way, and the answer is still `BEHIND`.

**Test.** `one_winner::a_cell_whose_map_lacks_the_new_leader_can_decide` in `sessions`. Its world has no sync, so it now brings the new leader's write to the old home by hand.
`one_winner::open_bugs::a_cell_can_decide_though_…` shows what is left, and is expected to fail. That home must also have no link to the leader, or it knows it by its own promise.
