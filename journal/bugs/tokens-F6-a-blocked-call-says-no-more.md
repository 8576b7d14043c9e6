# tokens-F6: a blocked call says `"more": false` with more to come

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** It gave 10 of 500 keys, and no more.

**Cause.** The mark that the ring had been lapped outlasted the wait.

**Fix.** Each look clears it.

**Tests.** `changes::a_call_that_has_blocked_says_that_more_is_to_come` in `cells`. It fails on 0.3.0.

**Cost.** None.
