# tsess-1: after a hold and a restart, writes to held keys wait for the home's backlog

Found by testing sessions. The fix of [tcore-1](tcore-1-a-restart-forgets-unanswered-writes.md) caused it.

**How it showed.** Each first write to a newly held key took 1 s, or got `BEHIND`, though the ship had never forwarded a write to that tag.

**Cause.** The note of forwarded writes named the whole slot, and stayed because a write to another part of it was under way. And that write's answer was noted for the whole slot too, by the table that its connection had slept with.

**Fix.** Such a note is cut at the borders of a range that the cell comes to serve, and that part is forgotten by itself. That alone did not mend the reproduction. An answer is now noted by the latest table.

**Test.** `before_restarts::a_write_under_way_in_the_rest_of_its_slot_does_not_make_a_newly_held_range_wait_after_a_restart` and the one after it, in the `sessions` tests.

**Cost.** None.
