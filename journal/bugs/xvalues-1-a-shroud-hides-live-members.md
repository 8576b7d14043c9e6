# xvalues-1: a shroud hid members that had only been written again

**Found by** the tester of values. The first fix of [wcore-1](wcore-1-a-refilled-key-shows-expired-members.md) caused it, and no release has it.

**How it showed.** `EXPIRE` ‖ `HSET` of every field, and then one more write. A returning ship showed 199 of 5,000 fields in mid-merge, and an `HSETNX` there replaced a value for good.

**Cause.** That write removed the deadline, which covered nothing any more, and shrouded its writes. But those had been replaced and not deleted, and their successors came in later pieces.

**Fix.** It leaves a shroud only in a key that holds nothing. A shroud names writes, so it cannot tell the removed members from the replaced ones. A deletion's shroud hides only what a state of the key has lacked.

**Test.** `arriving::members_that_were_written_again_beside_a_deadline_show_while_their_key_merges`.

**Cost.** A part of wcore-1 stays open.
