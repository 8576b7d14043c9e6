# Undelete revives a key that was deleted before all backups

**Open.** A model tester found it on real cells.

**How it shows.** A list's only job is popped while a depot is stopped. Then all depots are backed up. Undelete brings the job back from the stopped one's backup.

**Cause.** `Archives` merges only the backups that show a key, and leaves out those that have seen it go.

**A fix** cannot just merge them all, since a key that went between Monday's and Tuesday's backups is to come back from Monday's. None has been tried.

**Test.** `transfer::undelete::a_job_that_was_popped_before_all_backups_stays_gone` in `cells`, expected to fail.
