# An `EXPIRE` in the past was final if its transaction wrote the key again

**Found** by testing values. 0.3.0 has it too.

**How it showed.** Both cells have `SADD k old`. `PERSIST k` ‖ `MULTI`, `EXPIRE k 0`, `SADD k new`, `EXEC` ended as `[new]`. Without the transaction it ends as
`[new, old]`, which is what the longer life promises.

**Cause.** A transaction's writes share one dot, and deadlines name writes by their dots. The deadline would hide `new` along with `old`, so
`read_for_write` deleted what had ended at once.

Up to 0.5.1 that write swapped the life for a lapse, which names only committed dots. That kept `old`, but still deleted a member or number that the transaction had written
*before* the `EXPIRE`, and any string or document.

**Fix.** A write can have several dots. Before a command uses a key whose deadline the same write has put in the past, `Key::number_pending` gives what was written so far a dot of its own.
The rule for deadlines then sees just what it would have seen of separate commands, so the special case is deleted. It is still one log entry in the same format, and so cannot tear.

Later records name the earlier dot in their payloads, so its number is needed before the commit.

| where the number comes from | outcome |
| --- | --- |
| Commit the first part, and hold its block open for the second | Not built. The first part could not be undone, so the whole would have to run twice. All other replies would wait meanwhile. |
| Stop other writes from drawing numbers | Not built. A command reads the knowledge and the notes, whose locks those writes hold. |
| Take a number ahead of the count, and skip past it at the commit (chosen) | Nobody waits, and a vector cannot tell a skipped number from a write to another range. A command that is overtaken is undone, and tried again from four times as far. |

A pipeline's writes to one key share a dot too. Such a streak ends at a deadline in the past:
the session's `commands::a_deadline_in_the_past_shares_no_record_with_the_pipelined_writes_after_it`.

**Tried, and undone.** A member that was written before the `EXPIRE` stayed stored, with a tie that named a write of the lapse and took its fate. The expected failure then passed. Every transaction of five commands from a small set was
compared with the same commands sent one by one, beside a `PERSIST`:

| key | transactions | wrong after the merge | with the tie |
| --- | --- | --- | --- |
| set | 15,552 | 2,136 | 661 |
| hash | 6,250 | 534 | 210 |
| hash of counters | 486 | 256 | 216 |
| counter | 64 | 32 | 32 |

A lapse may have no write to name, and a run cannot be cut inside one dot. By the code, 0.5.0 would also ignore such a tie and show the expired member, with no concurrent life at all.

An earlier verdict said that the formats allow no fix, since a log entry has one dot. But only its pending versions take that dot, and the others may have any.

**Tests.** The types' `transactions` compare each transaction of four commands that has a past deadline with the same commands sent one by one, beside a longer life, for five types and documents. All three fail without the fix.
The replica's `commands::a_write_with_two_dots_…` cover saving, sending and being overtaken.

**Cost.** Each such write skips 64 numbers or more, and only one runs at a time in a cell.

## Under a token

**Found by** a model, in this journal. If two cells ran `INCRBY k 10`, `EXPIRE k 0`, `INCRBY k 1` under one token, and a longer life kept the 10, it counted twice. A receipt named only the increments of its write's last dot.

**Fix.** A receipt also has a *stage* for each earlier dot, once the upgrade to 0.7 is finished. Each stage is settled like a token of its own.

**Test.** `repeats::an_increment_before_a_past_deadline_counts_once_under_a_longer_life` in `types`, for each transaction of five such commands.
