# vclients-2: `RENAME` and `COPY` gave a deadline to writes that had none

**Found by** the tester of clients. It is [utools-1](utools-1-an-export-gives-a-deadline-to-endless-writes.md) in two commands.

**How it showed.** `EXPIRE p 8` ‖ `HSET p new 1`, and after the merge `RENAME p q`. After 8 s `new` was gone.

**Cause.** The new key got the old one's `TTL`, which is the first time at which any of it ends.

**Fix.** It gets the last, as an import's does.

**Still open.** So the new key also keeps what was to end sooner. It is made by one write, and deadlines tell writes apart only by their dots: see [values-7](values-7-past-expire-in-a-transaction-is-final.md).

**Tried, and undone.** A member that was to end sooner got a tie to an old dot of the copying cell, and a closed claim gave that dot its end. The expected failure then passed. After 1,000 random histories of each kind,
the copy was compared with its source at five later times:

| key | wrong before | with the ties | with the ties, after one more write to each |
| --- | --- | --- | --- |
| set | 221 | 0 | 74 |
| hash | 293 | 129 | 95 |
| hash of counters | 371 | 309 | 309 |
| counter | 371 | 371 | 371 |

One value can end in parts, as a counter does, or give way to one that had lost. A tie for the member cannot say that. By the code, 0.5.0 would also ignore such a tie, so replicas would differ.

**Test.** `last_ends::a_renamed_or_copied_key_lives_until_the_last_of_its_writes_ends`, and `known_bug_a_copy_keeps_all_of_a_key_until_its_last_end` for the rest.

**Cost.** These commands copy each member of a key that has a deadline once more.
