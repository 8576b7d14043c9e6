# sess-2: an `UNCERTAIN` write undoes its session's later increment

Found by testing sessions, in trying to break the fix of [clients-7](clients-7-an-uncertain-write-outlives-a-later-removal.md).

**How it showed.** A forwarded `SET k abc` ran and lost its answer. The session's `INCR` then ran at a home that lagged and was confirmed, and the key ended as `abc`. So too for `EXPIRE` then `INCR`,
`SET` then `HSET` or `APPEND`, and a change of a document then `JSON.NUMINCRBY`.

**Cause.** Every sum passed every doubt, and so did any assignment after any other.

**Fix.** Only these pass: a sum after a sum, an assignment after one by the same command, and a plain `SET` or `MSET` after an assignment.

**Test.** In the `sessions` tests, `given_up::one_that_ran_unheard_does_not_undo_a_later_write_of_another_kind`.

**Cost.** The other pairs now wait for the first write's home. If that stays out of reach, the session is refused and closed, as for a removal.
