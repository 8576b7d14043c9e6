# A depot on 0.6.0 rejected a password reset, which then waited in its folder

**Found by** a model tester, on real cells of two releases.

**How it showed.** The depot logged an unknown field, and kept the file. By the code it would have fired at that depot's upgrade, over any later password.

**Cause.** The file had gained a field for the time of the order, and 0.6.0 denies unknown fields.

**Fix.** The file has its released form again. The time is in the hash's salt, which the signature covers. So an old depot uses the file at once and marks it as used.

**Test.** `a_password_reset_is_dated_and_has_only_the_fields_that_0_6_reads` in the tests of `settings`.
