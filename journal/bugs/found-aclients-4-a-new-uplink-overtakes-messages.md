# aclients-4: a third depot dropped messages that a new uplink had overtaken

**Fixed. Found** by a model tester.

**How it showed.** A ship published 500 messages and turned to another depot. A subscriber behind a slow link from the first missed about 335, and stayed open.

**Cause.** The ship's last messages came first, by the new way. One number for each run then made the earlier ones pass for repeats.

**First fix.** A depot remembered the numbers that were overtaken, and gave those messages to its subscribers when they came, out of order.

**Fix.** [Later messages wait](../judging-lost-messages.md) for the earlier ones, and subscribers are closed if those do not come. That file has the limit for users with only some channels.

**Tests,** in `sessions/subscribers.rs`: `messages_that_a_new_uplink_has_overtaken_are_heard_once_and_keep_their_order`, the next three, and the two random histories at the end.
