# peers-1: a leader's crash undid confirmed decisions

**Found** by a model tester.

**How it showed.** The next leader gave a script's last job numbers out again, and 5 or 6 of 600 jobs were overwritten.

**Cause.** The reply left before any other home had the write.

**Fix.** It waits for a second home, and a takeover hears all homes but one. At first only sync's confirmations counted, and a run of moves and restarts gave `UNCERTAIN` seven times. The likely cause is that writes can reach the homes by way of a new one, so the homes are now also asked what they have.

**Test.** `a_leaders_crash_undoes_no_decision_that_was_answered` in `sessions/one_winner.rs`.
