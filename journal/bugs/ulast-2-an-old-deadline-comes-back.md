# ulast-2: two cells shorten a deadline, and the old one comes back

**Found by** testing the last fixes. The fix of [ucore-2](ucore-2-a-deadline-takes-members-still-to-come.md) caused it.

**How it showed.** A set of 6,000 had a day to live. A ship that had merged a part of it ran `EXPIRE k 4`, and so did the depot, which had all of it. Afterwards about 5,800 members lived on for the day,
also at the depot, which had shown the key as gone. It repeated 6 times of 6, and a slow link was enough.

**Cause.** `set_deadline` lets the members that are still to come keep their old end by writing it again as closed claims. Those are concurrent with the depot's `EXPIRE`, and count as a longer life.

**Fix.** Such a claim is a *fallback*, which gives its time only to writes that no life or lapse has. The members then end as if both cells had had the whole key.
It need not name the life that it stands in for: the cell's own `EXPIRE` has replaced that one, whoever else had seen it.

A fallback is told by the slot in its name, so 0.5.0 reads it as the claim that it would have written. Until it is upgraded, such a replica still shows the old deadline, and so do claims that it has stored.
A later trial showed that beside a keeper of 0.5.0 the members were gone at an upgraded ship for 54 s, and then came back. By the code, that keeper writes the claim again as an ordinary one.
No new cell can prevent that, and no test in CI runs an old one. The changelog says to upgrade the core first.

A key now [shows only whole](../whole-keys.md), and a part of one takes no shorter deadline.

**Tests.** `arriving::a_deadline_that_is_shortened_stays_short_beside_a_deletion_of_a_part` and `a_part_of_a_key_takes_no_deadline_that_could_end_the_members_to_come`.

**Cost.** Two bytes in such a claim's name.
