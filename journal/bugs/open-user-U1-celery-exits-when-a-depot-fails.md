# open-user-U1: every Celery worker exits when any depot fails

**Mended for workers. A waiting `result.get()` still raises the error.** Found by a model tester, on 0.8.0. 0.7.0 did not have it.

**How it showed.** After a new disk, a forced retirement or a crash at one depot, the workers at all the others ended with `this subscriber has missed notifications`.

**Cause.** Such a depot may have lost messages on any channel, so all subscribers are closed with an error. Celery takes `ERR` for fatal, and RQ's thread for commands does too.

| option | verdict |
| --- | --- |
| Close with no error, or with `LOADING` for all | By its source, redis-py on its defaults then subscribes again and raises nothing. A plain subscriber would have a gap that nobody tells it of. |
| Close only the channels that the depot has used | A lost disk leaves no record of those, and a real loss on Celery's channel would still end every worker. |
| Go by the client's name | Celery and RQ send only redis-py's. |
| **`LOADING` for the channels of Celery and RQ, and `ERR` for all others** | Both libraries count it as a lost connection. Built, for workers' channels. |

**What failed.** The first fix also gave `LOADING` to the channels of Celery's results, and to any with `}:pubsub:`. A second tester broke both. Celery reads a result once when it connects again,
which can be before that has merged, and `get()` then waited for ever in 4 of 5 runs. And a subscriber of `{chat}:pubsub:room` missed messages in silence.
For results to be safe, that read would have to wait for the failed depot's writes.

**Cost.** A worker connects again at each such failure. A program whose own channel has one of those four names gets `LOADING` too.

**Tests.** `messages::a_job_librarys_subscriber_is_closed_with_an_error_that_it_outlives` in `sessions`, and the script in `tests/finds/user`.
