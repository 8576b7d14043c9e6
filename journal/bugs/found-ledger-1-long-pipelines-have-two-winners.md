# ledger-1: a long pipeline of locks had two winners

**Found** by a model tester.

**How it showed.** Three depots pipelined `SET NX` for the same 500 keys, and up to 94 had several winners.

**Cause.** The asker gave up on the leader 1.3 s after a request was made, which included its time in the session's own queue.

**Fix.** A home decides only under [a lease](../deciding-in-one-place.md), and the asker only chooses where to send.

**Test.** `pipelines_that_take_seconds_have_one_winner_for_each_lock` in `sessions/one_winner.rs`.
