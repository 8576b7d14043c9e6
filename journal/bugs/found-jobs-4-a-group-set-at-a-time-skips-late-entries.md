# found/jobs-4: a group that is set at a time skips late entries

**Fixed.** A model tester made a group at the present time. It was given none of a dark ship's five entries.

**Cause.** Readers skipped every id between the stream's end and that time.

**Fix.** `XADD` has the group pass over such an entry, so only a cell that knows of the setting does. Readers skip nothing.

**Tests.** `stream_groups::a_group_that_is_set_beyond_the_end…`, and `random_queues::`.
