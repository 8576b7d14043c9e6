# Setting the same password again stopped a ship's messages

**Found by** a model tester, between 0.6.0 and 0.7.0. The fix of [found-rights-6](found-rights-6-messages-after-a-password-roll.md) brought it.

**How it showed.** After an unchanged `ACL SETUSER app reset on >same …`, a ship's open connections got `NOPERM` for `PUBLISH`, also in the middle of a script.

**Cause.** A ship knows a client's password by its hash, and the new hash had another salt.

**Fix.** A command that removes a password and adds it again keeps its hash's [salt](wrights-3-a-password-set-again-resists-its-digest.md). That leaves two commands, and a change that a depot of 0.6.0 makes. So a cell also tries the passwords
that it has lost against each new hash, on another thread. Until that has ended, it refuses the user's messages.

**Test.** `access::passwords` in `sessions`.
