# A new uplink lost the messages that had queued

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With 800 kB queued for a link of 400 kbit/s, a clean restart of the ship's uplink lost 616 of 800 messages upwards, and 261 downwards. Nobody was closed.

**Cause.** A queue goes with its link. It may hold 1 MiB, but only 128 KiB or 10 s were sent again.

**Fix.** A field cell keeps each message until its uplink has taken it, and core cells keep theirs for a minute. An uplink says when it is behind. If it goes then, and the next has dropped any message since, the subscribers are closed.
A cell that stops waits up to 6 s for its queues to empty. It saves what is left, and sends that first after its next start, with the old stamps and ages.

**Wrong at first.** Nothing was saved for a link so slow that it seemed silent, as a model tester found (bcore-7).

**Old messages.** Those that are 5 minutes old by then cannot be sent, since other cells could soon no longer tell a repeat. They were dropped, and no subscriber was told.
Now each is [told of as lost](messages-1-a-paused-depot-misses-messages.md), which closes its subscribers. A ship keeps each user's until that user has signed in.
A depot that has forgotten the run also closes the subscribers of a message that it had had.

**Tests,** in `sessions/subscribers.rs`: the two `messages_that_queue_for_a_slow_link_outlast_…`, and the two `a_subscriber_learns_of_…`.
