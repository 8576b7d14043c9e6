# found/specs-9: socket.io's adapter leaves out the servers at other depots

**Found by** a model tester, on 0.6.0.

**How it showed.** With two servers at one depot each, `fetchSockets()` gave 1 of 2 clients, and a broadcast with acknowledgements succeeded after 1 of 2.

**Cause.** The adapter learns from `PUBSUB NUMSUB` how many servers must answer, and that counts one cell's subscribers.

**Fix.** The question takes a message's way, to every linked core cell. A field cell keeps its uplink told how many subscribers each topic has, so no count waits for a satellite.
If a linked depot does not answer in time, the reply is `BEHIND`. A cluster port counts only its own cell and that one's field cells, since cluster clients add the counts up.

**Cost.** A round trip in the core for each `NUMSUB`.

**Tests.** `numsub_counts_the_subscribers_that_a_message_would_reach` and the next two in `sessions/delivery.rs`.
