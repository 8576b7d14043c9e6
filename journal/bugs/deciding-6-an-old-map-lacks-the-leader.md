# deciding-6: a cell whose map lacks the new leader cannot decide

**Open. Found by** reading, on 0.6.0.

**Shows as** `BEHIND` for locks and pops, until the new map comes.

**Cause.** The old leader sends the request back, and the asking cell knows no other. It now pauses between tries. Nothing more was tried.

**Test.** `one_winner::a_cell_whose_map_lacks_the_new_leader_can_decide` in `sessions` is expected to fail.
