# `EXPIRE` on a key that was still arriving took members that its cell had never seen

**Found** by the tester of the core.

**How it showed.** A ship had merged 300 of a set's 20,000 members when its link dropped, and ran `EXPIRE k 2`. After its return nearly all the others were gone too.

**Cause.** A life covered each actor's writes up to the highest in the key. A key arrives in order of name, so that took in earlier writes that had not come.

**A first fix** had the life list the dots that had come. It still lost 7,186 members, since a pipeline's writes share their dots, and it had to refuse a long list.

**Fix.** A life leaves out the writes that its cell has for only a part of the key. Each member that has come of those gets a *tie*, which gives it the fate of the life's own write.

**Tests.** `arriving::a_deadline_takes_no_member_that_had_yet_to_arrive` and `members_that_are_tied_to_a_life_follow_the_lives_after_it`.

**Cost.** Such an `EXPIRE` reads the key and changes each member that has come. Each later one read the key again, in 30 to 130 ms for 107,000 members. The key's
memo now notes that all is tied, until an untied member comes: `searches::only_the_first_deadline_reads_the_part_of_a_key_that_has_arrived`.

**Still open.** It gets `OOM` beyond what one write can change, which the mesh's `expiry::known_bug_a_large_part_of_an_arriving_key_takes_no_deadline` shows.
Each of these was worked through and not built, since it would trade that refusal for a wrong answer or needs a new format.

| option | fault |
| --- | --- |
| Put the command off, and tie in steps. | A tie is a write. If the `EXPIRE` then gets `BEHIND` or its cell dies, the tied members outlive another cell's deadline. |
| The same, with ties that count only under a life. | The key's next life takes them in, and brings back members that had expired meanwhile. 0.5.0 would count them at once. |
| One record that says up to which name the key had come. | 0.5.0 would give those members no deadline. |
| Give ties their room regardless. | The cell passes its `--memory`. |

**The fix had a bug**, which the tester of values found. A renewal in mid-merge replaced the old deadline and left out the members still to come, so they had none. They now get the new one if
it is later, with no ties, and else keep their own: `arriving::members_that_had_yet_to_arrive_under_a_deadline_get_the_longer_one`.
