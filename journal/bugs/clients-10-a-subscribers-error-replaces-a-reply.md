# clients-10: a subscriber's closing error is taken for the reply to a write

Found by testing stock clients.

**How it showed.** A RESP3 connection had a subscription and a `MESH ONCE` write under way when its link came back. It got `ERR` in that reply's place, and the write ran.

**Cause.** A command of several steps keeps no place among the replies, so the error overtook it.

**Fix.** The connection is closed only once that command has its reply, unless the command may wait for ever.

**Test.** `notifications::a_subscriber_that_has_missed_events_first_gets_the_reply_to_its_write` in the `sessions` tests.

**Cost.** None.
