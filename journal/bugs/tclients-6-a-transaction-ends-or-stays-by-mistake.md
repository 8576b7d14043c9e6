# tclients-6: a refusal ends the wrong transaction, or leaves one open

Found by testing stock clients.

**How it showed.** On a cluster port, a refused `HSET crew role exec` ended its `MULTI`, and the rest ran at once. And after a refused `MESH ONCE … EXEC`, later commands were queued.

**Cause.** Each place that refuses decided by itself, and one looked at the last argument.

**Fix.** One place discards the transaction when its `EXEC` gets any error.

**Test.** `leaders::a_transaction_ends_with_a_refused_exec_and_with_no_other_refusal` in the `sessions` tests.

**Cost.** None.
