# An old rule stopped an upgraded cell

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A cell whose file had `-mesh|flush|on` exited at its start, even after that user was removed.

**Cause.** [Refusing rules that fit no command](wclients-4-a-forbidden-subcommand-runs.md) also reached the check of a cell's file at each start.

**Fix.** A start takes what 0.6.0 took, and such a rule still has no effect. `provision` and `ACL SETUSER` refuse it.

**Test.** `access::rules::such_a_rule_in_an_earlier_releases_file_stops_no_cell` in `sessions`.
