# faults-4: a returning ship refuses held keys

**Open. Found by** the fault suite's `long-backlog`, and by a model tester, on a starved machine.

**Shows as** `BEHIND` at the ship about 46 s after its return, while the map changes. That came in 1 of 6 runs, both before and after the fix of [suite-1](found-suite-1-a-move-gives-old-values-behind-a-backlog.md).

**Cause,** inferred. Each new link dates the backlog's writes earlier, so they fall due sooner.

**Not explained.** One run after that fix had refusals 2.4 s after the return, which five more did not. It may be a regression.
Two of five starved runs also counted an increment twice. Both fit a resend with no token, but neither was traced.

**Test.** None yet.
