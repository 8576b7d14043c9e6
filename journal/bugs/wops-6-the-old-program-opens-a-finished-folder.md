# After a crash, 0.6.0 opened a finished folder

**Found by** a model tester, on real cells of two releases.

**How it showed.** A cell was killed soon after the finish. The old program then started on its folder, and served a new form as rubbish.

**Cause.** New forms went to the log at once, and the store's version reached the disk only with the next flush.

**Fix.** `allow_format` writes and flushes the version before it allows anything. The mesh calls it before the step's effects, so the reply to the finish comes after it.

**Cost.** The mesh waits for one flush, at the finish and at a cell's first join.

**Open.** Nothing orders a link's data behind the finish, which comes on another lane and takes a flush to save. A cell that crashes in that moment may have a new form in its log. That does harm only if the old program
is then started on it, which the manual rules out after the finish. No run of real cells has shown it. `no_cell_stores_a_write_from_after_the_finish_before_it_has_the_finish` in `mesh` passes, since the finish comes first there.

| option | why it was not built |
| --- | --- |
| A mark ahead of the first batch, on which the receiver finishes too | A stolen ship could finish a mixed core. Fills, fetches and a leader's results would each need their own mark. |
| The receiver holds back what follows that mark until it has the finish | The same marks, and all sync would stop at a cell that does not get the finish or believe its signer. |
| A finished cell sends nothing until its peer says that it has finished too | It needs a new message of the mesh, and stops every link for a flush and a round trip. |
| 0.6.0 is refused every folder of a crashed cell | A crash is the likeliest reason to go back. |

**Test.** `the_old_program_refuses_the_folder_of_a_cell_that_was_killed_right_after_the_finish` in `cells`.
**Expected to fail:** `recovery::a_cell_saves_no_write_from_after_the_finish_while_its_disk_is_of_the_last_release` in `links`.
