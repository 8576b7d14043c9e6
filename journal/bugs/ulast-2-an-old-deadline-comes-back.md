# ulast-2: two cells shorten a deadline, and the old one comes back

**Open. Found by** the tester of the last fixes. The fix of [ucore-2](ucore-2-a-deadline-takes-members-still-to-come.md) caused it, and stays, since that bug lost saved members.

**How it showed.** A set of 6,000 had a day to live. A ship that had merged a part of it ran `EXPIRE k 4`, and so did the depot, which had all of it. Afterwards about 5,800 members lived on for the day,
also at the depot, which had shown the key as gone. It repeated 6 times of 6, and a slow link was enough.

**Cause,** by the code. `set_deadline` lets the members that are still to come keep their old end by writing it again as closed claims. Those are concurrent with the depot's `EXPIRE`, and count as a longer life.

**Fix.** None was built. One to try: such a claim names the life whose end it keeps, and yields once another cell's life has replaced that one and holds those writes.

**Test.** `arriving::a_deadline_that_two_cells_have_shortened_stays_short` in `types` is expected to fail.
