# tsess-5: `INCR` and `KEYS` in one pipeline of redis-py count 11 times

Found by testing sessions.

**How it showed.** A walk of 18 s at a ship made redis-py time out, and send its pipeline again and again.

**Cause.** Only commands with no deadline got the pushes that keep it waiting. A walk has a new deadline for each step.

**Fix.** It gets them too, between two steps.

**Test.** `limits::a_long_walk_keeps_its_client_from_sending_it_again` in the `sessions` tests.

**Cost.** None. Other clients cannot be sent pushes, and need a longer timeout for a long walk.
