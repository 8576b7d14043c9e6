# A dropped read passes for an acknowledgement

**Fixed from protocol 8 on.** A model found it with seed 14846 of `random_queues`. The cause comes from reading that history.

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

## Replays

Four seeds of 45,000 still failed. In each an entry was not pending though its last delivery was never acknowledged. All four were taken for a group that is made anew.
Dropping steps for as long as they still failed left under 20 of each, and showed two causes.

| seed | history |
| --- | --- |
| 26085 | The old group had read the entry with `NOACK`, and the new one delivered it later. Once they were united, the old read counted as a concurrent acknowledgement. |
| 31818 | A rewind replayed the entry, and the new delivery replaced the old. The rewind then expired with its birth, so the first reader was not taken back, and seemed to have acknowledged it. |
| 38087 | A `DESTROY` took a rewind out of one cell's birth. That cell's side seemed to have missed it, so its acknowledged entry came again. A third side's earlier turn then ended that delivery. |
| 24877 | After two concurrent rewinds, one cell tied two deliveries together, and another dropped one as from before a rewind. The broken tie ended the other. Nobody had acknowledged anything. |

The first three have one cause: a side's earlier turn of an entry was taken for its present one. So whatever takes entries back now leaves a named *replay* in the progress, with a span of ids (`stream/replays.rs`).
A side ends a delivery that it has not seen only if it has all the replays of that delivery's side. `DESTROY` leaves one record in the stream for the groups that are made later, unless no entry of that group is left.
For the last, deliveries are tied only if each is of a side that still counts as given the entry.

| first guess | why not |
| --- | --- |
| No concurrent acknowledgement ends a replayed entry. | The merge table would no longer hold for a group that all cells know to have been set back. |
| A replay has only a highest id. | A rewind then covered entries below its id, which stayed pending though they were acknowledged: 5 of 3,000 seeds. |
| It spans all ids up to the side's last. | The same for late entries which that side had never had: seeds 27219 and 38464. It now spans only from the lowest to the highest that was taken back. |
| A replay takes the other sides back, as a dropped delivery does. | Each merge would replay entries at sides that had done nothing wrong. |

**Cost.** A group keeps up to four replays, of about 40 bytes each. Beyond that two become one with a new name, so an acknowledgement beside those rewinds may leave the other cell's delivery pending.

**Tests.** The four seeds in `random_queues`, and `stream_groups::what_a_group_that_is_made_anew_…`.

Seeds up to 75,000 found three more. In 51213 a shelved delivery showed as pending until the next write, since its reader had gone on in the new group. It now counts for no side.
53790 and 60612 still fail, and lose nothing. Of two united groups one is removed and the other expires, a cell reads the first, and a longer life brings the second back. That one then gives the entry as new.
The model takes the read for one of both groups, since it does not know when a birth expires.
