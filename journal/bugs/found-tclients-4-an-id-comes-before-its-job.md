# found/tclients-4: a popped id comes before the job of its transaction

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With no fault, 10 of 600 RQ jobs never ran and were in no queue. With one depot, none. After a dark ship that had added jobs was restarted and returned, 13 of 600 were lost even with one depot.

**Cause.** `MULTI`, `HSET`, `RPUSH`, `EXEC` runs at any home. The pop runs at the leader, which has merged it, and the worker's `HGETALL` at a third home, which has not. A session's reads wait only for what it was shown of the same key. RQ takes the job for deleted. A backlog that crosses by keys can part the two as well.

**Fix.** What the replica had of the popped key becomes a [cause](../causes.md) over its whole hash tag, at the client's cell. Reads there wait for it, and those of the popping connection fetch their keys from a backlog.
A script that finds a key by popping its name does the same. [Three cases stay open](causes-1-jobs-that-a-pop-does-not-wait-for.md).

**Wrong at first.** A script waited only for a backlog of which word had come. On a fast link the queue can be there sooner, and `make jobs` lost one of BullMQ's jobs, probably so. It now waits as a read does.

**Tests.** `who_has_popped_an_id_finds_the_job_that_was_saved_with_it`, `the_job_of_a_popped_id_is_fetched_from_a_backlog` and `a_script_that_pops_an_id_finds_its_job_in_a_backlog` in `sessions/causes.rs`.
