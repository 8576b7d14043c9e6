# traced-R4: a home of a split tag forwards writes to keys that it holds

From the list of known bugs.

**How it showed.** A depot became a home of a part of a split tag, and gave `UNCERTAIN` for a write to it when its old server was paused.

**Cause.** The route of such a part kept its server, to keep transactions quick, even once the cell served the part itself.

**Fix.** A cell that serves a range prefers itself.

**Test.** `detours::a_new_home_of_a_part_of_a_tag_stops_forwarding_it` in the `sessions` tests.

**Cost.** Until the tag is joined again, a transaction across the split may wait for one home to get what the other has shown.
