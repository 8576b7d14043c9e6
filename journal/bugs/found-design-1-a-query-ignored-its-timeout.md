# found/design-1: a query ignored its `TIMEOUT`, and two tests failed now and then

**Fixed. Found by** a model tester, on 0.6.0, and by CI.

**Showed as** a query with `TIMEOUT 1` that ran for 100 ms. `queries::a_query_that_passes_a_limit_…` and `a_slow_frozen_or_dead_home_…` each failed once, and their messages were not kept.

**Causes.** Time was checked only before a round, so the limit that a query met first depended on how its steps fell. A lost route was tried four times with no pause,
and a failed choice of cell never again, so a link that was just coming back gave `NOREPLICA`. That these made the two tests fail is inferred.

**Fix.** Each step keeps to the `TIMEOUT` by itself, and a round waits for no other cell past it. A lost route is tried again every 20 ms while the command has time, unless the cell has no link at all.

**Cost.** At a linked cell, `NOREPLICA` for a query comes after 2.6 s. A query over very slow links that used to pass 3.5 s now needs a `TIMEOUT`.

**Tests.** `queries::one_step_keeps_to_the_querys_timeout` and `a_query_waits_…` in `sessions`, on the simulated clock.
