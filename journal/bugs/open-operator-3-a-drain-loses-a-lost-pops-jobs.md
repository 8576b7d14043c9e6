# open-operator-3: a drain ends while the depot still owes popped jobs

**Fixed. Found by** a model, as tester, on 0.8.0.

**Showed as** 5 of 9 jobs gone, in 3 of 3 runs, after `drain --wait`, SIGTERM and `retire` had all succeeded. A ship's line had dropped a pop's answer, and the depot's slots were moved away before its drain.

**Cause.** Only the handover of a range waited for pledges, and only at a drained cell. With no range left, the drain and the retirement passed before the pledges had an heir.

**Fix.** A pledge moves with its range. Every handover waits until the pledges there have ended or have an heir, which is one of the key's present homes. So a cell with no range owes nothing, and the handover no longer asks whether it is drained.
Having `drain` and `RETIRE` ask the cell for its pledges was not built: a depot that has been stopped cannot answer, and a lost disk would still take the pledges of ranges that it had long left.

**Cost.** A move of a range with pledges takes one or two rounds of 0.5 s longer, and copies them. A return that a home keeps refusing now also keeps the old home's copy of the range.

**Tests.** `one_winner::returns::so_does_a_move_…` in `sessions`, and `tests/finds/operator/a_drain_after_a_move_loses_the_jobs_of_a_lost_pop.py`. Two tests of `large_returns` moved a slot to make returns slow, and now watch the heir.
