# An `EXPIRE` in the past was final if its transaction wrote the key again

**Found** by the tester of values. 0.3.0 has it too. A rest is **open**.

**How it showed.** Both cells have `SADD k old`. `PERSIST k` ‖ `MULTI`, `EXPIRE k 0`, `SADD k new`, `EXEC` ended as `[new]`. Without the transaction it ends as
`[new, old]`, which is what the longer life promises.

**Cause.** A transaction's writes share one dot, and deadlines name writes by their dots. The deadline would hide `new` along with `old`, so
`read_for_write` deleted what had ended at once.

**Fix.** That write now swaps the life for a lapse, which names only committed dots. So `old` stays stored and hidden, for a longer life to keep.

The tester of values then showed the rest with a plain pipeline, whose writes to one key share a dot too. Such a streak now ends at a deadline in the past:
the session's `commands::a_deadline_in_the_past_shares_no_record_with_the_pipelined_writes_after_it`.

**Still open.** A member that the same transaction wrote *before* the `EXPIRE` has the dot of those after it, and is deleted. So is a string or a document.
No record of dots can tell the two apart. A second dot was not built. The earlier writes' records must name it before the commit, and the log gives out numbers only at a commit. One that is taken
early would let later writes of other keys raise the knowledge over it, so that a peer took the transaction's first half for removed. Holding the log meanwhile would stop every writer for up to 30 s.

**Tests.** `longer_lives::a_longer_life_overrules_a_past_deadline_with_a_write_after_it_in_one_transaction`, and
`known_bug_a_longer_life_lacks_what_a_transaction_wrote_before_a_past_deadline`.

**Cost.** Such a write reads the whole key once.
