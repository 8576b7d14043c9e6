# A new uplink lost the messages that had queued

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With 800 kB queued for a link of 400 kbit/s, a clean restart of the ship's uplink lost 616 of 800 messages upwards, and 261 downwards. Nobody was closed.

**Cause.** A queue goes with its link. It may hold 1 MiB, but only 128 KiB or 10 s were sent again.

**Fix.** A field cell keeps each message until its uplink has taken it, and core cells keep theirs for a minute. An uplink says when it is behind. If it goes then, and the next has dropped any message since, the subscribers are closed.
A cell that stops waits up to 6 s for its queues to empty. It saves what is left, and sends that first after its next start, with the old stamps and ages.

**Wrong at first.** Nothing was saved for a link so slow that it seemed silent, as a model tester found (bcore-7).

**Still open.** Messages that are 5 minutes old by then are dropped, since other cells could soon no longer tell a repeat. No subscriber is told.

**Test.** `messages_that_queue_for_a_slow_link_outlast_the_uplink` and the next in `sessions/subscribers.rs`.
`messages_that_queue_for_a_slow_link_outlast_their_own_cells_restart` shows the restart, and the test after it is expected to fail.
