# tclients-12: after a silence at a home, a subscriber keeps an old value for good

Found by testing stock clients.

**How it showed.** A subscriber at a forwarding ship heard of a write, and the home then fell silent for 1.5 s. The read gave `old`, and neither an event nor an error followed.

**Cause.** The router gave up what the silent home had announced. The notifier heard only of links that end, so it went on as if nothing had been missed.

**Fix.** A short silence no longer gives anything up (tclients-14). After a longer one that the link outlives, the subscribers that listen to that home are closed, if the router gave anything up meanwhile.

**Test.** `notifications::a_subscriber_is_closed_if_reads_went_on_without_what_a_silent_home_had_announced` in the `sessions` tests.

**Cost.** The count is the whole cell's, so a subscriber may be closed for a loss in another range.
