# found/wclients-1: a cluster client's query missed answered writes when leaders changed

**Fixed. Found by** a model tester, after the fix of [finder-1](found-finder-1-a-cluster-clients-query.md).

**Showed as** an old value in 4 of 2,502 queries during plain moves, and in every query at a leader that had just been paused or cut off.

**Cause.** Only commands with keys and six listings waited for the lease, the handover and the debt, and only at the client's own cell. A query asked whoever its cell named, and that answered if it served the range.
The steps that `SCAN` sent to other cells, `MESH CHANGES`, the listing of conflicts and the deletions of `FT.DROPINDEX DD` had the same gap.

**Fix.** Every such step goes through `leaders/walks.rs`, and passes one gate at the cell that takes it. A step that is turned away is sent again to whoever is named by then.
A walk keeps no layout while it waits, since the next leader waits for the old layout to be given up.

**Cost.** A walk waits for a takeover as a read does, and can get `BEHIND` or `NOTREADY`. A query also waits for what the last leader may have read ahead. If a home was silent in the takeover, that is all of
the backlogs that were then in reach. Until the upgrade to protocol 7 is finished, only the client's own cell has the gate.

**Tests.** `led_walks` in `sessions`. Two older tests stopped the sync before the other leaders had taken over, and so got `BEHIND`. They now let those take over first.
