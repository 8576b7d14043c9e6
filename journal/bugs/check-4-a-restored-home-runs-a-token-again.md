# check-4: a restored home says that it never ran a forwarded token

**Found by.** The tester who checked recorded histories against the promises. Release 0.3.0 has it too.

**How it showed.** A ship forwarded `MESH ONCE t APPEND k b` and got 2. Its home was restored from an older backup. The repeat ran again and got 1.

**Cause.** A token may leave its home once the same disk says that it never ran it. A restored folder keeps its `DiskId`.

**Fix.** In bindings and in that answer, the disk's name is hashed with each restore and each damage that the lost disks list for its cell. A cell lists its own before it serves.
A disk that never went back keeps its plain name, so no format changes.

**Tests.** `once::a_restored_home_cannot_say_that_it_never_ran_the_write` in `sessions` fails without the fix.
`once::a_home_that_was_restored_before_a_write_left_can_say_that_it_never_ran_it` shows that later tokens are not affected.

**Cost.** A token that had left for a home before its restore, damage or move to another folder, and has no reply there, stays `UNCERTAIN`, even if it never ran.
So does one that left before its cell had heard of that, and one that 0.3.0 bound to a home with such a past.

**Limit.** It rests on the cell finding out that its disk went back. From the code: a device snapshot that no linked cell can tell from the present disk still vouches.
