# open-ledger-3: a finished or cancelled job comes back with a lost pop

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/ledger`.

A leader is cut off and paused as it runs a pop, which gets `UNCERTAIN`. At the next leader the job is still there, and another client takes it:
a script leases it by `ZADD` and the worker ends it with `ZREM`, or a plain `ZREM` gives 1, or `MULTI; LRANGE; DEL; EXEC` drains it. When the first leader is back, so is the job. Each form: 3 of 3 runs, one of them by a lead script.
So it was, once each, after a script's `LSET` and `EXPIRE 0`. Pops, moves, `LREM`, `LTRIM`, `RENAME`, and removals in scripts or under `WATCH` keep it away.
The manual lets an element return to a key that was deleted meanwhile. Here the remover was shown that very element, and was told that it had removed it.

**Cause.** Only a decision notes what it takes (`session/src/work/executor.rs:659`), and only by `remove_unit` or `delete` (`types/src/entry/mod.rs:193`, `239`). So `find_takes` clears the pop, and `returns.rs` pushes the element anew.

`a_job_that_was_claimed_and_removed_comes_back_with_a_lost_pop.py`
