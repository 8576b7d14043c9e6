# A token's repeat gets `UNCERTAIN` during a clean restart

**Open.** **Found by** a model that compared the promises with earlier ones.

**Shows as:** a forwarded `MESH ONCE` that is sent again gets `UNCERTAIN` while the home that ran it is stopped. It gets the first reply once that home is back, and never runs twice.

**Cause.** The reply is a note on the disk of that home alone. The receipt that travels with the write says only that it ran.

| option | why it was not built |
| --- | --- |
| A home that stops hands its replies to another | It has those of 7 days, and 13 s to stop. Handing over only the latest needs a new message and an index by time, and leaves the rest. |
| The asking cell saves each reply with its binding | Each reply would be stored twice. And a repeat after a lost write would get the old reply, where the home now runs it again. |

**Expected to fail:** `once::a_repeat_gets_its_reply_while_the_home_that_ran_it_restarts_cleanly` in `sessions`.
