# found/tclients-1: a message overtakes the write of its transaction

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With no fault, 5 of 11 and 2 of 200 calls of Celery's `get()` hung. The worker sends `MULTI`, `SETEX`, `PUBLISH`, `EXEC` at one home. The caller subscribes at another, reads the key once, and waits. With one home, 0 of 200 hung.

**Cause.** The message crosses at once, and the write with the next sync. A client that subscribes in between gets neither.

**Open.** No fix was tried. A message must carry its publisher's writes, and each cell's reads must owe those from when it passes, as for `Tell::Reached`, even if the cell has no subscriber yet. Until then, connect workers and callers to one depot.

**Test.** `who_subscribes_and_then_reads_gets_a_transactions_message_or_its_write` in `sessions` is expected to fail.
