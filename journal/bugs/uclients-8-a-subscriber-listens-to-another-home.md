# uclients-8: a new subscriber keeps old values for good

**Found by** testing clients.

**How it showed.** Some time after a depot's restart, a ship's client subscribed and then read its keys. It got old values, and never an event for them, in 5 of 16 tries on loopback.

**Cause.** The ship listened to one home and read at another. A write came before the subscription at the first, and after the read at the second.

**Fix.** A home that begins to announce first says what it has, and the cell's reads then wait for that as they do for an event's write.

**Test.** `notifications::a_read_that_follows_a_subscription_shows_what_its_home_will_not_announce` in `sessions` fails without the fix.

**Cost.** One message of knowledge for each new topic at a cell that forwards it. Reads just after a subscription can wait for a home to catch up.
