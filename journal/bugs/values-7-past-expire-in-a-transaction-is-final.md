# An `EXPIRE` in the past is final if its transaction writes the key again

**Open. Found** by the tester of values. 0.3.0 has it too.

**How it shows.** Both cells have `SADD k old`. `PERSIST k` ‖ `MULTI`, `EXPIRE k 0`, `SADD k new`, `EXEC` ends as `[new]`. Without the transaction it ends as
`[new, old]`, which is what the longer life promises.

**Cause.** A transaction's writes share one dot, and deadlines name writes by their dots. The deadline would hide `new` along with `old`, so
`read_for_write` deletes what has ended at once.

**No fix was tried.** The life would have to give up its own dot, after deleting only what the transaction had written before it. Lapses, marks and the
keeper all take a life to cover its own dot, so that is no small change.

**Test.** `longer_lives::known_bug_a_past_deadline_with_a_write_after_it_in_one_transaction_beats_a_longer_life`.
