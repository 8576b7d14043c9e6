# tokens-N1: an event comes before its change can be read

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A cell listened to one home and read from another, and 20 of 20 reads on an event gave the old value.

**Cause.** What a home announced was not among what the listening cell owes its readers.

**Fix.** A home sends a record's new dots ahead of its events. The listening cell counts them as shown before any subscriber has the event.

**Tests.** `notifications::a_read_that_follows_an_event_shows_its_change_whichever_home_answered_reads_before` in `sessions`. It fails without the
fix.

**Cost.** About 35 B for each record that has an event for another cell. That cell's reads may move to the home that it listens to.
