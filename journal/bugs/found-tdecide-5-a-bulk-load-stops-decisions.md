# tdecide-5: a bulk load of other keys stops decisions

**Found** by a model tester.

**How it showed.** After 5 MB of plain writes on links of 2 Mbit/s, decisions failed at every cell for 15 s. That began when decisions came to wait for a second home's copy.

**Cause,** from reading. The copy goes by sync, behind the backlog. Once one is 0.4 s overdue, the leader begins no other decision under that lease.

**Fix.** A key whose copy is 0.1 s late goes to every other home [by express](../deciding-in-one-place.md#late-copies). A new leader also no longer waits for the backlog of a home that has never led, and bids while it fetches what the asking cell has shown.

**Guessed wrong.** The first version asked a home what it had, and then sent that. It passed in the simulator, but the tester's full link took over a second for each round trip.

**Left.** A decision from another cell still needs up to three such round trips, and so can miss its deadline. 0.6.0 needs two, and misses it less often.

**Tests.** `one_winner::a_backlog_of_other_keys_stops_no_decision` and `one_winner::late_copies::` in `sessions`.
`one_winner::open_bugs::a_forwarded_decision_is_answered_…` shows what is left, and is expected to fail.
