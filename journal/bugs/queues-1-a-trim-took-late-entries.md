# queues-1: a trim may have taken late entries

**This is open, and its cause is unknown.** If the cell was at fault, a group lost 50 entries that `XTRIM` should have spared.

**How it showed.** Once, under load, `queues::a_large_stream_and_list_keep_their_places_across_a_restart_and_a_late_merge` trimmed 1,050 entries and not 1,000. Ten later runs passed. The test now prints the stream and its group if that recurs.

**What reading showed.** The relay passes nothing after a cut, so the group had not been given the ship's entries. `Judge::spare` has two witnesses for them, the group's last id and the depot's first entry, so losing the group's progress would not do it.

Two explanations are left:

- The ship's ids were not among the lowest 1,050, and the trim was right. Its clock would have had to be ahead by more than a pipeline of 2,000 commands takes. `first-entry` would then not be `late0`.
- The stored index lacked the group or the ship's lane, after a restart and a merge into a key that was not cached. `Trim::run` finds both only through that index. `XINFO GROUPS` would then be empty, or its `lag` 1 and not 51.
