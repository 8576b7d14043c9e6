# A used password reset worked again after a restore

**Found by** a model tester, on real cells.

**How it showed.** After every depot was restored, the printed password signed in again, and replaced the present one even at the ship that had it.

**Cause.** The file stayed in the depot's folder, the mark of its use was lost with the restore, and its second use got a new revision.

**Fix.** The depot deletes the file once it has used it. The file also has a signed time, which dates the change, so a copy that is put back loses to every later change. A restored depot alone cannot tell such a copy from a first use: its disk and the file are the same in both.

**Test.** `a_password_reset_that_is_used_again_after_a_restore_loses_to_the_password_that_followed_it` in `cells`, and the one before it.
