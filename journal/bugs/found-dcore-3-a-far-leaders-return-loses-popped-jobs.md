# dcore-3: on long links, a leader's clean restart lost jobs of plain `BRPOP`

**Found** by a model tester.

**How it showed.** Six restarts lost 5 to 14 of about 800 jobs at a round trip of 600 ms, and about 30 at 700 ms.

**Cause.** The pop waited for the takeover, and then started with less time left than its copy takes. Its connection closed before the answer came.

**Fix.** A home refuses a waiting pop once less than its lease's round trip is left, and the pop's cell asks again. One run at 600 ms then lost none of 796, though four connections closed.

**Test.** `one_winner::late_copies::a_waiting_pop_does_not_start_so_late_…` in `sessions`.

**Then.** One run at 700 ms still lost 4 of 802. Twelve connections closed, four of them 3 s after a stop. That was not traced.
Such elements are now [returned](../returning-popped-elements.md), and `one_winner::far_restarts::no_job_is_lost_at_a_round_trip_of_700_ms` passes. It was not run again on real cells.

**A regression that stays (ecore-1).** In four restarts at 600 ms, `SET NX` gets `UNCERTAIN` for 2.3% of about 700 locks (7 runs), against 0.6% on `d9c1faf8` (6 runs). `BEHIND` fell from 21 to 11 in all, and at 400 ms there was no `UNCERTAIN`.
By reading, the fix of satellite-1 (`903f2f2e`) insists sooner, so a home runs the command too late for its answer. That fix is kept, since its bug refused far ships' pops with no fault.

**Expected to fail,** in `sessions`, where a command comes every 100 ms during one restart:

- `one_winner::far_restarts::no_lock_fails_at_a_round_trip_of_600_or_700_ms` gets `UNCERTAIN` once at 600 ms, about 2 s after the leader's start. At 700 ms it gets it twice at the stop and three times after the start. It shows no `BEHIND`.

At 700 ms the stopping leader's peers have not parted within its 6 s. At 600 ms they have within 2 s.
