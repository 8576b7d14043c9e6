# found/specs-9: socket.io's adapter leaves out the servers at other depots

**Found by** a model tester, on 0.6.0.

**How it showed.** With two servers at one depot each, `fetchSockets()` gave 1 of 2 clients, and a broadcast with acknowledgements succeeded after 1 of 2.

**Cause.** The adapter learns from `PUBSUB NUMSUB` how many servers must answer, and that counts one cell's subscribers.

**Open.** No fix was tried. It needs a new request to every core cell, and counts from their field cells. Until then, connect all servers to one depot.

**Test.** `numsub_counts_the_subscribers_that_a_message_would_reach` in `sessions` is expected to fail.
