# A restarted cell dropped its first messages

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Another depot heard 188 of 200 that a restarted one had confirmed. A restarted ship's subscriber heard 57 of 200.

**Cause.** A cell takes clients before it has links, and a message went only to the cells that were linked just then.

**Fix.** A core cell sends its own and its field cells' last 10 s of messages on each new link to the core, as a field cell did already. Stamps drop repeats, and ages keep them from later subscribers.
A field cell's subscription says how old it is, and gets the messages since. That age is short by the time under way, so `SUBSCRIBE` waits up to 2.6 s for an uplink in the first 10 s without one.

**Test.** `a_cell_that_has_just_started_loses_no_message_before_its_links_are_up` in `sessions/subscribers.rs`.
