# reads-5: a ship that was dark beside a neighbour, and restarts as it returns, makes its depot refuse reads

Found by testing reads. The first fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it.

**How it showed.** From 6 s after the return, default reads of the ship's large keys at the depot got `BEHIND`.

**Cause.** A cell with a neighbour never notes that it is dark, so at its start it told the depot that all its writes were due.

**Fix.** The second version of that fix: a depot that has not restarted keeps its own dates.

**Test.** `words::a_restart_does_not_end_the_minute_at_cells_that_remember_when_it_began`.

**Cost.** The ship's own default reads still have no minute, like those of any cell that had a link when it stopped.
