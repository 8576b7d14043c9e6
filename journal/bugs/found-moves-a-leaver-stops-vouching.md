# A leaver stops vouching too early

**Found by** a model tester, from the code.

**How it showed.** In the simulator, the only new home lost its disk just after a handover. The range waited for `MESH RECOVER`, though the leaver had all of it.

**Cause.** The leaver forgot that it was whole when it noted the handover. But rounds go on without it only once the map has removed it.

**Fix.** It forgets that when a map shows its removal, or a later listing.

**Test.** `leavers::it_refills_a_new_home…`, which kills the leaver at each tick of its handover.
