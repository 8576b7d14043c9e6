# users-version-1: `users_version` was not that of the users in force

**Fixed. Found by** two tests in `users`, which failed 4 runs of 22 on a crowded machine.

**Cause,** by reading. A task applied the settings some time after the mesh had them, and `MESH STATUS` read a third copy. So either version could be ahead of the users in force, and that of the status behind them too.

**Fix.** The mesh applies them in the step that takes them, and the status gives the version of the users in force.

**Tests.** `users::open_connections_follow_new_rights_…` and `a_user_is_removed_…`. Neither fails reliably without the fix.
