# A lone depot could not revoke its old key

**Found by** a model, as tester, on real cells.

**How it showed.** After `renew` and a restart, `MESH REVOKE` said to renew and restart.

**Cause.** Certificates were noted only from the links of other cells.

**Fix.** A cell notes its own as it starts.

**Test.** `users::a_lone_depot_revokes_its_own_old_key`.

**Cost.** None.
