# After a crash, 0.6.0 opened a finished folder

**Found by** a model tester, on real cells of two releases.

**How it showed.** A cell was killed soon after the finish. The old program then started on its folder, and served a new form as rubbish.

**Cause.** New forms went to the log at once, and the store's version reached the disk only with the next flush.

**Fix.** `allow_format` writes and flushes the version before it allows anything. The mesh calls it before the step's effects, so the reply to the finish comes after it.

**Cost.** The mesh waits for one flush, at the finish and at a cell's first join.

**Left.** By the code, a link may bring a new form in the moment before its cell has saved the finish. No run has shown that. `no_cell_stores_a_write_from_after_the_finish_before_it_has_the_finish` in `mesh` looks for it with each depot cut off in turn, and passes.

**Test.** `the_old_program_refuses_the_folder_of_a_cell_that_was_killed_right_after_the_finish` in `cells`.
