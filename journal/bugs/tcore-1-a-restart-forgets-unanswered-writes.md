# tcore-1 and tclients-8: a restart forgets unanswered writes, and one undoes a later write

Found by the testers of the core and of stock clients.

**How it showed.** A ship was killed with a forwarded `SET` unanswered. After its restart, a confirmed `DEL` or `SET` at another home was undone by it.

**Cause.** Fences and doubts were in memory only, and the disk knew only of writes that had been answered.

**Fix.** The disk has a note for each replica and range that writes were sent to in the last minute or two, with their longest lease. After a restart, a write that goes elsewhere waits until that replica has
said what it has, and then for those writes. If it is out of reach, the write waits until the lease has run out, and is concurrent with the first.

**Not covered.** The note is synced while the first write is on its way, and that write does not wait for it. A cell that dies within that sync, or whose disk takes nothing, has no note.

**Test.** `given_up::one_that_ran_unheard_before_a_restart_is_taken_by_a_later_removal` and `one_from_before_a_restart_does_not_run_after_the_next_write` in the `sessions` tests.

**Cost.** A new kind of note, which older folders simply lack. Just after a restart, such writes wait for a round trip, or for 1 s and five round trips if that replica is out of reach.
