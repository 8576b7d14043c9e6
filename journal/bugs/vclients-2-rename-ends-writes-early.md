# vclients-2: `RENAME` and `COPY` gave a deadline to writes that had none

**Found by** the tester of clients. It is [utools-1](utools-1-an-export-gives-a-deadline-to-endless-writes.md) in two commands.

**How it showed.** `EXPIRE p 8` ‖ `HSET p new 1`, and after the merge `RENAME p q`. After 8 s `new` was gone.

**Cause.** The new key got the old one's `TTL`, which is the first time at which any of it ends.

**Fix.** It gets the last, as an import's does.

**Still open.** So the new key also keeps what was to end sooner. It is made by one write, and deadlines tell writes apart only by their dots: see [values-7](values-7-past-expire-in-a-transaction-is-final.md).

**Test.** `last_ends::a_renamed_or_copied_key_lives_until_the_last_of_its_writes_ends`, and `known_bug_a_copy_keeps_all_of_a_key_until_its_last_end` for the rest.

**Cost.** These commands copy each member of a key that has a deadline once more.
