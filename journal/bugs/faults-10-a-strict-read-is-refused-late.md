# faults-10: a `STRICT` read is refused late

**Open, and not traced.** `cellmesh faults --duration 15m` failed on `861b1188`, a release build on five processors of a busy machine. No answer was wrong, and the run with seed 2 passed.

| round | broken | what happened |
| --- | --- | --- |
| a long backlog, while slots move | `RepliesComeInTime` | Four requests of `STRICT` sessions got `BEHIND a backlog may hold a newer value` after 4.3 and 4.5 s, where 4 is the bound. They were at two depots, a second apart, 2 to 3 s after a slot of their tag had begun to move. |
| a slow home | `StoppingAndSlowHomesFailNothing` | 39 requests got `OVERLOAD` or `BEHIND`. All tests were being compiled on the same processors then. |

The first is no stall of the machine, since the two depots' waits began and ended a second apart. Our guess is that a read waits at its depot, and then once more at the home that it is forwarded to when the slot leaves.
That build was the first such run in which held requests are looked at only when woken. It has no test but that run.
