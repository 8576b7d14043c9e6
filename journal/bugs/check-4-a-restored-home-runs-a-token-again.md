# check-4: a restored home says that it never ran a forwarded token

**Found by.** Checking recorded histories against the promises. Release 0.3.0 has it too.

**How it showed.** A ship forwarded `MESH ONCE t APPEND k b` and got 2. Its home was restored from an older backup. The repeat ran again and got 1.

**Cause.** A token may leave its home once the same disk says that it never ran it. A restored folder keeps its `DiskId`.

**Fix.** In bindings and in that answer, the disk's name is hashed with each restore and each damage that the lost disks list for its cell. A cell lists its own before it serves.
A disk that never went back keeps its plain name, so no format changes.

**Tests.** `once::a_restored_home_cannot_say_that_it_never_ran_the_write` in `sessions` fails without the fix.
`once::a_home_that_was_restored_before_a_write_left_can_say_that_it_never_ran_it` shows that later tokens are not affected.

**Cost.** A token that had left for a home before its restore, damage or move to another folder, and has no reply there, stays `UNCERTAIN`, even if it never ran.
So does one that left before its cell had heard of that, and one that 0.3.0 bound to a home with such a past.

**A snapshot that nobody detects** still vouched. So the taker now notes in its binding that the write was answered, and then believes no denial. A home that has the reply and has
lost the write says so in a message of its own, `Recalled::Dropped`. `once::a_home_on_a_snapshot_that_nobody_detects_is_not_believed_about_a_write_that_it_has_answered` fails without that.
It costs one more note for each forwarded token, which no reply waits for.

If the answer was lost too, no cell in reach has a trace of the first run, and the write runs again as after a plain restart. Should the first turn up, their receipts meet.

**No fix is possible for that.** The taker has the same binding, and the home the same bytes, as if the link had broken before the write arrived. In that case the retry must run it, or a token would never get through a broken link.
`once::a_write_that_went_with_an_unnoticed_snapshot_and_whose_answer_was_lost_runs_anew_and_counts_once` shows the limit.
