# An upgrade revived an expired group's pending entries

**Found by** a model tester, on real cells.

**How it showed.** On 0.6.0 a stream expired and was made anew with the same group. After the upgrade that group had the old pending entry and consumer.

**Cause.** Those now last as long as their group, whatever their deadline. 0.6.0 had hidden them, and its `XGROUP CREATE` left them stored.

**Fix.** A birth of protocol 7 says that it has no such leftovers. In any other group an expired delivery is removed if its dot or ticket shows it to be of an earlier group. It is hidden if its entry has gone too, and collected with that. An expired consumer shows only while it has a delivery.

**Tried and undone.** The same rule for all groups failed seed 658 of `random_queues`. Letting all of an old group's deliveries expire would lose jobs, since its progress lasts.

**Second fix.** An old delivery still showed if its entry outlived the deadline, another run made the new group, and the old reader had read that too. Now an expired delivery from before protocol 7
also needs the group to have been given its entry. An import's deliveries are spared, since the group's maker wrote them. So are those of a group that was set or made twice.
In such a group protocol 7 ends each delivery with one more byte, and none of those is judged by its ticket. That also keeps those of `XCLAIM FORCE`, whose new ticket had passed for an earlier group's.

**Cost.** A delivery that `XCLAIM FORCE` has made before the finish ends at its deadline, as it did in 0.6.0.

**Open.** The old delivery still shows if the new group read that very entry with `NOACK` on 0.6.0, or was set with `SETID`. No delivery names its birth, and no birth says what its maker had seen.
So the key has the same records as if the group had been made beside the `EXPIRE`, and had given the entry out under the deadline. That delivery must last, or its job is lost.

**Tests.** In `types`: the three `stream_groups::a_group_that_0_6_has_made_anew_…`, of which the one with `NOACK` shows what stays, and `a_group_from_before_the_upgrade_that_outlives_a_deadline_keeps_its_own_deliveries`.

**A second model's verdict.** It found no way to tell the two apart: a delivery has a time, but 0.6.0 stores a birth with none, so clocks cannot order them. The claim is argued and not shown, since no test builds the second history and compares the key's records, and the case of `SETID` has no history of its own. It stays an open bug.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
