# found/jobs-6: `XGROUP SETID $` makes acknowledged entries pending

**Fixed.** A model tester acknowledged three entries that a dark ship had read too, and set the group at `$`. After the merge they were pending.

**Cause.** All before a group's start counted as passed over, also what it had been given.

**Fix.** Each side's progress has the set that it has passed over.

**Tests.** `stream_groups::setting_a_group_forward…`, and `random_queues::`.
