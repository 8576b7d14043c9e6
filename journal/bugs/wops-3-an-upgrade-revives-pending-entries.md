# An upgrade revived an expired group's pending entries

**Found by** a model tester, on real cells.

**How it showed.** On 0.6.0 a stream expired and was made anew with the same group. After the upgrade that group had the old pending entry and consumer.

**Cause.** Those now last as long as their group, whatever their deadline. 0.6.0 had hidden them, and its `XGROUP CREATE` left them stored.

**Fix.** A birth of protocol 7 says that it has no such leftovers. In any other group an expired delivery is removed if its dot or ticket shows it to be of an earlier group. It is hidden if its entry has gone too, and collected with that. An expired consumer shows only while it has a delivery.

**Tried and undone.** The same rule for all groups failed seed 658 of `random_queues`. Letting all of an old group's deliveries expire would lose jobs, since its progress lasts.

**Left.** By the code, an old delivery still shows if its entry outlived the deadline, another run made the new group, and the old reader has read that too.

**Test.** `a_group_that_0_6_has_made_anew_has_nothing_of_the_expired_one` in `types`. `a_group_that_0_6_has_made_anew_has_no_old_delivery_…` shows what is left, and is expected to fail. Dropping the expired deliveries of entries that the group had passed over would fix it, but could lose those of an import or of `XCLAIM FORCE`.
