# found/tclients-4: a popped id comes before the job of its transaction

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With no fault, 10 of 600 RQ jobs never ran and were in no queue. With one depot, none. After a dark ship that had added jobs was restarted and returned, 13 of 600 were lost even with one depot.

**Cause.** `MULTI`, `HSET`, `RPUSH`, `EXEC` runs at any home. The pop runs at the leader, which has merged it, and the worker's `HGETALL` at a third home, which has not. A session's reads wait only for what it was shown of the same key. RQ takes the job for deleted. A backlog that crosses by keys can part the two as well.

**Open.** No fix was tried. After a pop, a session's reads must owe the leader's knowledge of the whole hash tag, and a backlog must show a tag's keys together.

**Test.** `who_has_popped_an_id_finds_the_job_of_the_same_transaction` in `sessions` is expected to fail. The case of the backlog has none.
