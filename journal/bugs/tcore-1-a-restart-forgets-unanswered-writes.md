# tcore-1 and tclients-8: a restart forgets unanswered writes, and one undoes a later write

Found by testing the core and stock clients.

**How it showed.** A ship was killed with a forwarded `SET` unanswered. After its restart, a confirmed `DEL` or `SET` at another home was undone by it.

**Cause.** Fences and doubts were in memory only, and the disk knew only of writes that had been answered.

**Fix.** The disk has a note for each replica and range that writes were sent to in the last minute or two, with their longest lease. After a restart, a write that goes elsewhere waits until that replica has
said what it has, and then for those writes. If it is out of reach, the write waits until the lease has run out, and is concurrent with the first.

At first the note was synced while the first write was on its way, so a cell that died just then, or whose disk took nothing, had none. Now a write leaves only once its note is synced.
The note has the longest lease that the link can give, so it need not be raised later. A full disk takes it in its reserve.

**Test.** `given_up::one_that_ran_unheard_before_a_restart_is_taken_by_a_later_removal` and `one_from_before_a_restart_does_not_run_after_the_next_write` in the `sessions` tests, and for the note `one_from_a_cell_whose_disk_was_stuck_or_full_…` and `a_write_that_no_restart_would_know_of_is_refused_…`.

**Cost.** A new kind of note, which older folders simply lack. Just after a restart, such writes wait for a round trip, or until 2.6 s and a round trip after the start if that replica is out of reach.
The first write to a range after a minute or two takes one more sync, which a pipeline shares. A forwarded `FLUSHALL` takes one for each range in turn: with 256 ranges and syncs of 30 ms, 19 s in place of 1.6 s. With a failed or stuck disk, that write gets `MISCONF` or `BEHIND`. Two tests that count steps allow for that sync.
