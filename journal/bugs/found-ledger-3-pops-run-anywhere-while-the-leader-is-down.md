# ledger-3: pipelined pops ran at any home while the leader was stopped

**Found** by a model tester.

**How it showed.** All 20 pops that stood behind a forwarded read were given twice.

**Cause.** A request whose leader was given up lost its key, and went the usual way if it had to wait once more.

**Fix.** A home decides only under [a lease](../deciding-in-one-place.md), and the asker only chooses where to send.

**Test.** `a_pop_behind_a_forwarded_read_is_given_once_while_the_first_home_is_down` in `sessions/one_winner.rs`.
