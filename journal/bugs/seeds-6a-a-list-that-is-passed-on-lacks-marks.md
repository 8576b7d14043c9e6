# seeds-6a: a list that is passed on lacks its earlier marks

**Found by** the simulator's seed 312002531 on 0.6.0.

**How it showed.** A `STRICT` read at a depot lacked another depot's increment of 9 s before, though it knew that the write was in reach.

**Cause.** A ship passes one home's list of changed keys to another only while it syncs a range with both. Each page spoke for the whole list, but brought only the marks since the last page.
Pages from before the ship began to pass the list on had none of its marks, so the depot took a changed key for unchanged.

**Fix.** The first pages that pass a list on bring all its marks (`lists/pages.rs`).

**Test.** In the links' `old_values`: `a_list_that_a_ship_begins_to_pass_on_between_two_homes_has_its_earlier_marks`.

## Seed 312007276 was the simulator's fault

Its step `stray` replays a record of history as a frame. It took the record of a fill, which has knowledge and no keys, and so told a cell that a key was absent.
No link makes a frame of such a record (`send/tail.rs`, `send/resume.rs`). The step now passes over them, and with that change alone the seed passes.
