# jobs-12: a Celery worker exited when another depot died

**Found** by a model tester.

**How it showed.** It got `UNCERTAIN`, and logged an unrecoverable error.

**Cause.** Celery recovers from a closed connection, but not from an error reply.

**Fix.** A waiting pop waits through a change of leader, and its connection closes if its answer is lost. That alone failed, since the worker also keeps track of jobs in transactions of `ZADD`, `HSET`, `ZREM` and `HDEL`. Such a transaction of redis-py now closes too. Neither does if a resend could repeat a write that adds. The worker's rarer commands, such as its lock for restoring jobs, can still get an error.

**Test.** `a_waiting_pop_that_loses_its_answer_hangs_up_unless_a_write_would_be_sent_again` in `sessions/one_winner.rs`. Also `a_waiting_pop_waits_until_a_lone_home_may_decide` and `redis_pys_transaction_that_loses_its_answer_hangs_up_only_if_it_can_run_twice`.
