# sessions-10: a `MULTI` stays `NOTREADY` after one restart of a depot

From the list of known bugs.

**How it showed.** A transaction on two ranges was sent once while their only common home was in its check at start. That cell then refused it for good.

**Cause.** The home's refusal was kept until a round of probes renewed it, and a route that is settled with another server has no rounds.

**Fix.** A refusal only puts that home last, and keeps a transaction from it for 0.1 s.

**Test.** `detours::a_home_that_once_was_not_ready_gets_transactions_again` in the `sessions` tests.

**Cost.** A waiting transaction is sent to a home that is not ready up to ten times a second.
