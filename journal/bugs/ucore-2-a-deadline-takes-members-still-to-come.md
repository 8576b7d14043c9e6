# `EXPIRE` on a key that was still arriving took members that its cell had never seen

**Found** by the tester of the core. A refusal that the fix brought is **open**.

**How it showed.** A ship had merged 300 of a set's 20,000 members when its link dropped, and ran `EXPIRE k 2`. After its return nearly all the others were gone too.

**Cause.** A life covered each actor's writes up to the highest in the key. A key arrives in order of name, so that took in earlier writes that had not come.

**Fix.** Where the cell's knowledge differs inside the key, a life also stores the gaps between the writes that have come, and leaves those out. One write is still one unit:
a life takes all the members of an `SADD` of which it saw one.

**Test.** `arriving::a_deadline_takes_no_member_that_had_yet_to_arrive`.

**Cost.** Such an `EXPIRE` reads the key, and its life takes about 14 B for each write that has come. Every command on the key decodes it, until the next life.

**Open.** With over 8,192 such writes the command waits for the rest of the key, and gets `BEHIND` in the dark, or for good if the rest was lost with a disk. `DEL`, or `COPY` and `RENAME`, still work.
To cover only some of what shows would be a wrong answer. A life that said from which name on it saw less would need no list, but the rule for deadlines knows writes and no names.
The mesh's `expiry::known_bug_a_key_of_which_very_many_writes_have_come_takes_no_deadline_until_it_is_whole` shows it.
