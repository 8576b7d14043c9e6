# sessions-5a: `WAIT` confirms a `FLUSHALL` that no other cell has

From the list of known bugs.

**How it showed.** At a dark ship, `FLUSHALL` and `WAIT 1 500` gave 1.

**Cause.** A step of the walk dropped the dots of its deletions, so the record of answered writes never heard of them.

**Fix.** A step returns its last dot, as any other write does. A step that fails after some deletions now ends its page there, or says `UNCERTAIN`; its error had said
that nothing was written.

**Test.** `confirming::wait_follows_every_kind_of_write` in the `sessions` tests.

**Cost.** None.
