# A password that was set again could not be removed by its digest

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** After `resetpass >same` for a user from the cluster file, `!` with the password's SHA-256 gave an error.

**Cause.** The command [kept the old hash](wclients-5-the-same-password-stops-messages.md). A file's hash is of the password itself, so no digest can be checked against it.

**Fix.** The digest is hashed under the old salt. A cell knows a client's password by the hash's id, which comes from the salt, so open connections lose nothing.
A fresh salt would have made ships refuse messages for a moment again.

**Test.** `users::its_digest_removes_a_files_password_that_was_set_again` in `cells`, and `access::passwords` in `sessions`.
