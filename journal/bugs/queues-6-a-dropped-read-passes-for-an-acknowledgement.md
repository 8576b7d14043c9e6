# A dropped read passes for an acknowledgement

**Narrowed, from protocol 8 on: the entry is no longer lost, but can come again as new.** A model found it with seed 14846 of `random_queues`. The cause comes from reading that history.

1. A reads an entry in a group. Meanwhile B removes that group and makes it anew, and C, which never had it, makes one of the same name.
2. A and B each hear from C, and unite their group with C's.
3. B has heard of A's read from before that. It is of the removed group, so B drops it, with its delivery.
4. B hears from A again. A's progress now counts, by C's name. It has the entry as given, and no delivery is left, which is what an acknowledgement leaves.

The entry stays in the stream, but is neither pending nor new.

In seeds 4095 and 11342 a read is dropped in the same way, and a third cell's `SETID` then keeps the old group. The entry is not lost there, but comes again as new.

**Fix.** When B drops deliveries, its progress notes their readers' first dots and their span of ids (`stream/dropped.rs`). A side that had those and lacks the note is doubted: what it was given in that span, and has no
delivery of, comes again as new. That includes entries which A had acknowledged meanwhile, since the two removals leave the same bytes. A group keeps four notes, and then widens them. A note goes with its entries.

**Not built: hiding the deliveries until a round has passed.** It would also keep them pending, and mend the other two seeds. But they must keep their dots, or A's acknowledgements miss them. So they would share units and
index entries with the new group's deliveries of the same entries, and each command would have to pass over them for as long as a ship is dark.

**Tried and undone.** A side that names a birth which has gone was doubted, as one is [after an undelete](aops-1-undelete-takes-a-deleted-delivery-for-an-acknowledgement.md). Seed 14846 then passed. But the other two still failed, and in one of the usual seeds an entry came again as new.

**Not built.** B could note the names whose progress it has dropped, and set any side that has one back to the start. But then a dark cell's `SETID` beside a `DESTROY` would keep its progress or lose it by the order of arrival, against the merge table.

**Tests,** in `types`: `an_entry_whose_delivery_a_new_group_has_dropped_…` and `a_read_that_a_new_group_has_dropped_acknowledges_nothing`. The two after the latter are expected to fail for what is left.
