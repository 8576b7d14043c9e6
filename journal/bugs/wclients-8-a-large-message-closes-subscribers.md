# One large message closed a ship's other subscribers

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A message of 1.2 MB closed the second of two subscriptions that matched it.

**Cause.** A link's subscribers counted as behind once 1 MiB was queued.

**Fix.** For that, a message counts as one window at most, up to 16 MiB in all.

**Test.** `one_large_message_closes_no_subscriber` in `sessions/subscribers.rs`.
