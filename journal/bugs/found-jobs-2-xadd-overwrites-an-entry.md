# found/jobs-2: `XADD` with a large id overwrites entries

**Fixed.** A model tester added with `20270109000000-*`, and moved the slot. The ids began again at `-0`, and replaced the old entries.

**Cause.** Chosen ids were held against the floor of `*`, which leaves out other cells' ids that are far ahead of the clock.

**Fix.** They are held against the highest id that the cell has seen. `*` also steps over any id that is taken.

**Test.** `stream_entries::a_chosen_id_must_be_above_all_that_the_cell_has_seen`.
