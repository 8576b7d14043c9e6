# tclients-4: redis-py sends a large pipeline again if a `WAIT` in it has to wait

Found by testing stock clients.

**How it showed.** An increment before a `WAIT` and 8 MB of writes counted once more every 5 s.

**Cause.** The cell stopped reading behind a command with no deadline, and the client timed out while it was still sending.

**Fix.** Such a client is read on behind any command that is under way.

**Test.** `limits::a_client_that_would_give_up_sending_is_read_on_behind_a_wait_whatever_its_rights` in the `sessions` tests.

**Cost.** None.
