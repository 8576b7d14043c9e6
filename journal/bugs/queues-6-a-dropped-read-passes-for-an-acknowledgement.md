# A dropped read passes for an acknowledgement

**Open.** A model found it with seed 14846 of `random_queues`. The cause comes from reading that history.

1. A reads an entry in a group. Meanwhile B removes that group and makes it anew, and C, which never had it, makes one of the same name.
2. A and B each hear from C, and unite their group with C's.
3. B has heard of A's read from before that. It is of the removed group, so B drops it, with its delivery.
4. B hears from A again. A's progress now counts, by C's name. It has the entry as given, and no delivery is left, which is what an acknowledgement leaves.

The entry stays in the stream, but is neither pending nor new.

In seeds 4095 and 11342 a read is dropped in the same way, and a third cell's `SETID` then keeps the old group. The entry is not lost there, but comes again as new.

**Tried and undone.** A side that names a birth which has gone was doubted, as one is [after an undelete](aops-1-undelete-takes-a-deleted-delivery-for-an-acknowledgement.md). Seed 14846 then passed. But the other two still failed, and in one of the usual seeds an entry came again as new.

**Not built.** B could note the names whose progress it has dropped, and set any side that has one back to the start. But then a dark cell's `SETID` beside a `DESTROY` would keep its progress or lose it by the order of arrival, against the merge table.

**Test.** `a_read_that_a_new_group_has_dropped_acknowledges_nothing` in `types` and the next two are expected to fail.
