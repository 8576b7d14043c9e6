# tdecide-5: a bulk load of other keys stops decisions

**Found** by a model tester.

**How it showed.** After 5 MB of plain writes on links of 2 Mbit/s, decisions failed at every cell for 15 s. That began when decisions came to wait for a second home's copy.

**Cause,** from reading. The copy goes by sync, behind the backlog. Once one is 0.4 s overdue, the leader begins no other decision under that lease.

**Open.** No fix was tried. The copy needs a way past the backlog. Not waiting for it would let a leader's crash undo a confirmed decision again, which is worse.

**Test.** `a_backlog_of_other_keys_stops_no_decision` in `sessions/one_winner.rs`, which is expected to fail.
