# faults-7: a forwarded flood is not refused in time

**Fixed. Found by** `checkers::a_flooded_cell_refuses_in_time_…`, in 2 of 10 runs, and once by the full suite.

**How it showed.** Increments of a flood got `UNCERTAIN` or `BEHIND` in place of `OVERLOAD`. It takes a flood that passes the router: one whose slot has moved, or whose range is for a moment not run by connections themselves.
With 32 connections at a depot that is no home of the key, every round of pipelines that overloaded the home had such replies, and one had 7,230 `UNCERTAIN`.

**Causes.**

- A small pipeline with a write has one run of its connection's clock. But the router gave its requests a new wait after each answer, and sent again those that the home had refused.
  So they were still queued there when the connection gave up.
- A home never refused a request for overload that it had once held, as a new home does for a moment.
- A cell's own replica never did, since a pause of the whole cell may be all that was wrong. Its late requests got one more try, which outlasted the connection's wait.
  With only the first two fixed, the test still failed 1 of 10 runs. A log of what connections gave up showed this cause, with no move at all.

**Fix.** A connection tells the router when its clock cannot start again. A request that was held counts as overloaded once it has queued for 0.1 s again.
A cell's own replica refuses too, if the cell is overloaded or the replica's queue has taken turns for 0.25 s on end.
The flood at another depot then got only `OVERLOAD`, also across a move.

**Test.** `admission::a_flood_that_is_forwarded_is_refused_as_overload_…` in `sessions`. It fails without either of the first two fixes, and `lagging_homes::a_flood_that_it_serves_itself_…` without the third. That has no test of its own for a cell that is overloaded.

**Cost.** Such a pipeline is refused from 2.4 s on, where it had 2.6 s.

**What is left.** A refusal has 0.2 s to come back. At four times the capacity or more, or with no processor to spare, some took longer, and their requests got `BEHIND`.
Searching a long queue more often made no clear difference, and was not kept.
