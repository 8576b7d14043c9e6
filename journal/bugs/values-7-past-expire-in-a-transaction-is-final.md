# An `EXPIRE` in the past was final if its transaction wrote the key again

**Found** by the tester of values. 0.3.0 has it too. A rest is **open**.

**How it showed.** Both cells have `SADD k old`. `PERSIST k` ‖ `MULTI`, `EXPIRE k 0`, `SADD k new`, `EXEC` ended as `[new]`. Without the transaction it ends as
`[new, old]`, which is what the longer life promises.

**Cause.** A transaction's writes share one dot, and deadlines name writes by their dots. The deadline would hide `new` along with `old`, so
`read_for_write` deleted what had ended at once.

**Fix.** That write now swaps the life for a lapse, which names only committed dots. So `old` stays stored and hidden, for a longer life to keep.

The tester of values then showed the rest with a plain pipeline, whose writes to one key share a dot too. Such a streak now ends at a deadline in the past:
the session's `commands::a_deadline_in_the_past_shares_no_record_with_the_pipelined_writes_after_it`.

**Still open.** A member or number that the same transaction wrote *before* the `EXPIRE` has the dot of the writes after it, and is deleted, with its earlier value. So is a string or a document.

**Tried, and undone.** Such a member stayed stored, with a tie that named a write of the lapse and took its fate. The expected failure then passed. Every transaction of five commands from a small set was
compared with the same commands sent one by one, beside a `PERSIST`:

| key | transactions | wrong after the merge | with the tie |
| --- | --- | --- | --- |
| set | 15,552 | 2,136 | 661 |
| hash | 6,250 | 534 | 210 |
| hash of counters | 486 | 256 | 216 |
| counter | 64 | 32 | 32 |

A lapse may have no write to name, and a run cannot be cut inside one dot. By the code, 0.5.0 would also ignore such a tie and show the expired member, with no concurrent life at all.

**Why the present formats allow no fix.** A log entry has one dot. A replica of 0.5.0 ends a value by its dot or by that of its tie, and both are the transaction's. So it shows the
writes before the `EXPIRE` just when it shows those after, or it lacks them. A second dot would need a new log entry, whose records name that dot before the commit gives it a number.
Two entries would let a crash tear the transaction.

**Tests.** `longer_lives::a_longer_life_overrules_a_past_deadline_with_a_write_after_it_in_one_transaction`, and
`known_bug_a_longer_life_lacks_what_a_transaction_wrote_before_a_past_deadline`.

**Cost.** Such a write reads the whole key once.
