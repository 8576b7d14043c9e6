# clients-4: a pipeline of forwarded writes over a working link gets `UNCERTAIN`

Found by testing stock clients.

**How it showed.** Of 200 values of 10 kB over 1 Mbit/s, none got `OK`.

**Cause.** Up to 1 MB of requests went into one message. The home could run none until all had crossed, so no reply started the clock again.

**Fix.** A message ends at 16 KiB, and each has its own lease.

**Test.** `limits::a_long_pipeline_of_writes_crosses_in_messages_that_can_be_answered_one_by_one` in the `sessions` tests.

**Cost.** More messages for bulk writes.
