# `EXPIRE` on a key that was still arriving took members that its cell had never seen

**Found** by the tester of the core.

**How it showed.** A ship had merged 300 of a set's 20,000 members when its link dropped, and ran `EXPIRE k 2`. After its return nearly all the others were gone too.

**Cause.** A life covered each actor's writes up to the highest in the key. A key arrives in order of name, so that took in earlier writes that had not come.

**A first fix** had the life list the dots that had come. It still lost 7,186 members, since a pipeline's writes share their dots, and it had to refuse a long list.

**Fix.** A life leaves out the writes that its cell has for only a part of the key. Each member that has come of those gets a *tie*, which gives it the fate of the life's own write.

**Tests.** `arriving::a_deadline_takes_no_member_that_had_yet_to_arrive` and `members_that_are_tied_to_a_life_follow_the_lives_after_it`.

**Cost.** Such an `EXPIRE` reads the key and changes each member that has come, so it gets `OOM` beyond what one write can change. Each later one reads the key again. Both are **open**:
the mesh's `expiry::known_bug_a_large_part_of_an_arriving_key_takes_no_deadline` shows the first.

**The fix had a bug**, which the tester of values found. A renewal in mid-merge replaced the old deadline and left out the members still to come, so they had none. They now get the new one if
it is later, with no ties, and else keep their own: `arriving::members_that_had_yet_to_arrive_under_a_deadline_get_the_longer_one`.
