# open/clients 7: a list's id comes before a job that a script, `MSETEX`, `RENAME` or `COPY` saved

**Found by** a model, as tester of 0.8.0.

**How it showed.** Up to 54 of 300 popped ids had no job, with no fault. Jobs that were lists or streams were missed too.

**Cause.** A connection noted only the first argument of a data command as a name, and left out lists, streams and scripts.

**Fix.** It notes each key that the table of commands says is written, and a script's `KEYS`. An element never names its own list.

**Tests.** `a_job_is_found_whatever_its_type_…` and `a_job_with_no_tag_is_found_…` in `sessions/causes.rs`.

**Left.** A key of another tag that a script makes up is not noted, since its name does not come back to the connection.
