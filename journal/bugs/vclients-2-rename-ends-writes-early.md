# vclients-2: `RENAME` and `COPY` gave a deadline to writes that had none

**Found by** testing clients. It is [utools-1](utools-1-an-export-gives-a-deadline-to-endless-writes.md) in two commands.

**How it showed.** `EXPIRE p 8` ‖ `HSET p new 1`, and after the merge `RENAME p q`. After 8 s `new` was gone.

**Cause.** The new key got the old one's `TTL`, which is the first time at which any of it ends.

Up to 0.5.1 it then got the last, and so kept what was to end sooner. It was made by one write, and deadlines tell writes apart only by their dots.

**Fix.** A write can now have [several dots](values-7-past-expire-in-a-transaction-is-final.md). The members that end together get one, and a closed claim gives that dot its end. No life is set, since a life draws to itself every
end that falls within it. A key whose members all end together is written as before.

**Refused: one value that ends in parts.** A counter of 105 that is 100 after a deadline, or a document with an edit that outlives its text, is no assignment.

| option | why not |
| --- | --- |
| Write the part that ends sooner as an increment | Two cells that copy to one key apart would both count it, where of two assignments one wins. It does nothing for documents. |
| Store the later value as a version that has lost | It would show in `MESH CONFLICTS`, and a write replaces all of an item's versions. |
| Refuse the key by name, and say how to give it one deadline (chosen) | |

A value that had lost is not copied, though it would show in the source once the winner has ended. Where the two are equal, the copy lives as long as either.

**Tried, and undone.** A member that was to end sooner got a tie to an old dot of the copying cell, and a closed claim gave that dot its end. The expected failure then passed. After 1,000 random histories of each kind,
the copy was compared with its source at five later times:

| key | wrong before | with the ties | with the ties, after one more write to each |
| --- | --- | --- | --- |
| set | 221 | 0 | 74 |
| hash | 293 | 129 | 95 |
| hash of counters | 371 | 309 | 309 |
| counter | 371 | 371 | 371 |

One value can end in parts, as a counter does, or give way to one that had lost. A tie for the member cannot say that. By the code, 0.5.0 would also ignore such a tie, so replicas would differ.

**Tests.** In the types' `last_ends`, `a_copy_is_refused_or_shows_what_its_source_does_at_all_times_and_after_the_same_writes` compares 6,000 random histories of six kinds with their copies at six times, with
further writes to both. Two more tests name the plain cases. All three fail without the fix.

**Cost.** These commands copy each member of a key that has a deadline once more.
