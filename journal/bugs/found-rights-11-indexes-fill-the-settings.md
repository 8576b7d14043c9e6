# found/rights-11: a limited user's indexes block new passwords

**Found by** a model tester, on 0.6.0.

**How it showed.** A user with no admin right made 43 indexes with long prefixes. `ACL SETUSER` and `MESH REVOKE` were then refused for lack of room.

**Cause.** Indexes share the settings' 512 KiB, and only their number was limited.

**Fix.** Indexes may take 256 KiB, with the names of dropped ones.

**Open.** The names of removed users and dropped indexes are kept for ever, so that no older table brings them back. An administrator can thus fill the settings, and then even a revocation is refused. The voters apply that limit, so an exception needs a new kind of change. It was not tried.

**Test.** `indexes_leave_half_of_the_settings_to_operators` in `sessions`. `removed_users_leave_room_for_a_revocation` in `sessions` is expected to fail.
