# found/tclients-1: a message overtakes the write of its transaction

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With no fault, 5 of 11 and 2 of 200 calls of Celery's `get()` hung. The worker sends `MULTI`, `SETEX`, `PUBLISH`, `EXEC` at one home. The caller subscribes at another, reads the key once, and waits. With one home, 0 of 200 hung.

**Cause.** The message crosses at once, and the write with the next sync. A client that subscribes in between gets neither.

**Fix.** A message names its connection's last writes. A cell with a subscriber notes them as [causes](../causes.md), and any cell takes those of a channel's
last minute when it subscribes. A read of such a key waits for the write.

**Wrong at first.** A replica gave the causes to the next ask of the message. On a new stream that is the user's login, so the first read went without them.

**Tests.** `who_subscribes_too_late_for_a_message_reads_the_write_before_it` and the next three in `sessions/causes.rs`.
