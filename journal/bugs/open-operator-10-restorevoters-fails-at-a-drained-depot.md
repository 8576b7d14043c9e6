# `RESTOREVOTERS` failed at a depot that was being drained

**Found by** a model, as tester, on real cells.

**How it showed.** It said that another cell had founded the voters, and the last depot could never change the map again.

**Cause.** The new voters were the cells that take slots, which left out the founder itself.

**Fix.** The cell that is asked is always one of them.

**Test.** `a_depot_that_is_being_drained_restores_the_voters`, in `voters`.

**Cost.** None.
