# `EXPIRE` on a key that was still arriving took members that its cell had never seen

**Found** by testing the core.

**How it showed.** A ship had merged 300 of a set's 20,000 members when its link dropped, and ran `EXPIRE k 2`. After its return nearly all the others were gone too.

**Cause.** A life covered each actor's writes up to the highest in the key. A key arrives in order of name, so that took in earlier writes that had not come.

**A first fix** had the life list the dots that had come. It still lost 7,186 members, since a pipeline's writes share their dots, and it had to refuse a long list.

**A second fix** left those writes out of the life, and gave each member that had come a *tie* to it. That changed every such member, so `EXPIRE` got `OOM` beyond what one write can change.

**Fix.** [A key shows only whole](../whole-keys.md), so a cell has none of those members yet, and no tie is written. Stored ties still count.

A key can still be in part after damage, or if a release before 0.6 left it so. It takes `PERSIST` and a later deadline, which are right for the members to come as well. Any other deadline gets an error
until the rest has come, or the key is deleted and written anew. Keeping ties for that alone would have kept their `OOM` too.

**Tests.** `whole_keys::a_deadline_that_is_set_while_pieces_wait_takes_none_of_them` in `sync`, and the types' `arriving`.
