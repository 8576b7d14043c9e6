# A dropped read passes for an acknowledgement

**Fixed from protocol 8 on, but for [one case](#what-is-left).** A model found it with seed 14846 of `random_queues`. The cause comes from reading that history.

1. A reads an entry in a group. Meanwhile B removes that group and makes it anew, and C, which never had it, makes one of the same name.
2. A and B each hear from C, and unite their group with C's.
3. B has heard of A's read from before that. It is of the removed group, so B drops it, with its delivery.
4. B hears from A again. A's progress now counts, by C's name. It has the entry as given, and no delivery is left, which is what an acknowledgement leaves.

The entry stays in the stream, but is neither pending nor new.

In seeds 4095 and 11342 a read is dropped in the same way, and a third cell's `SETID` then keeps the old group. The entry is not lost there, but comes again as new.

**Fix.** When B drops deliveries, its progress notes their readers' first dots and their span of ids (`stream/dropped.rs`). A side that had those and lacks the note is doubted: what it was given in that span, and has no
delivery of, comes again as new. That includes entries which A had acknowledged meanwhile, since the two removals leave the same bytes. A group keeps four notes, and then widens them. A note goes with its entries.

**Tried and undone.** A side that names a birth which has gone was doubted, as one is [after an undelete](aops-1-undelete-takes-a-deleted-delivery-for-an-acknowledgement.md). Seed 14846 then passed. But the other two still failed, and in one of the usual seeds an entry came again as new.

**Not built.** B could note the names whose progress it has dropped, and set any side that has one back to the start. But then a dark cell's `SETID` beside a `DESTROY` would keep its progress or lose it by the order of arrival, against the merge table.

## The shelf

That left entries that came again as new. So B no longer drops the read at once. It puts A's progress and the dots of its deliveries in a part of their own (`stream/shelf.rs`), and leaves the deliveries stored, where
A's acknowledgements still remove them. Commands pass over them as they do over acknowledged ones. If the groups are united, that progress is a side again. B drops a delivery, with the note, only when its own group delivers that
entry, or at its first write after a whole round.

| first guess | what failed |
| --- | --- |
| The shelved side counts again when the group has one of its names. | In step 2 the groups unite by C's name alone. A's entry stayed hidden, and was lost. |
| Also when a side that counts has seen its write, and does not know it as shelved. | A reader that made the group anew had seen its own write, so its old progress passed over entries for good: seeds 16406, 17896 and 30802. One of the shelved deliveries must be left too. |

**Cost.** A group with nothing shelved looks up one more part. With a shelf, each command looks at each shelved delivery, for as long as a dark cell holds rounds back.

**Tests,** in `types`: `stream_groups::a_read_beside_a_new_group_…`, `an_entry_whose_delivery_a_new_group_has_dropped_…`, and the three seeds in `random_queues`. Seeds 4095 and 11342 failed before.

## What is left

Four seeds of 45,000 fail with the shelf and without it: 24877, 26085, 31818 and 38087. In each an entry is not pending though its last delivery was never acknowledged. Only 26085 was traced.
There the old group had read the entry with `NOACK`, and the new one delivered it later. Once they are united, the old read counts as a concurrent acknowledgement, which wins. So that entry was handed out twice, and is not lost.
`an_entry_that_a_new_group_has_delivered_stays_pending_…` is expected to fail.
