# A drain beside dead voters took the map's majority away

**Found by** a model, as tester, on real cells.

**How it showed.** With two of five voters down, a third was drained. Every later change was `UNCERTAIN`.

**Cause.** The leader began a joint change to four voters, of which two were dead.

**Fix.** It begins a change only once most of the new voters have answered. Until then the drained cell goes on voting.

**Test.** `a_drain_beside_dead_voters_leaves_the_majority`, in `voters`.

**Cost.** One round trip before each change of voters.

**Still open.** `drain --wait` says that the cell can be stopped, though its vote is still needed. The manual says to retire the dead first.
