# dcore-3: on long links, a leader's clean restart lost jobs of plain `BRPOP`

**Found** by a model tester.

**How it showed.** Six restarts lost 5 to 14 of about 800 jobs at a round trip of 600 ms, and about 30 at 700 ms.

**Cause.** The pop waited for the takeover, and then started with less time left than its copy takes. Its connection closed before the answer came.

**Fix.** A home refuses a waiting pop once less than its lease's round trip is left, and the pop's cell asks again. One run at 600 ms then lost none of 796, though four connections closed.

**Test.** `one_winner::late_copies::a_waiting_pop_does_not_start_so_late_…` in `sessions`.

**Left.** One run at 700 ms still lost 4 of 802. Twelve connections closed, four of them 3 s after a stop. That was not traced, and has no test of its own.
The likely cure is that of [deciding-11](deciding-11-plain-pops-that-lose-their-answers.md): to wait for a pop that has run for as long as its link stands.

In four restarts at 600 ms, `SET NX` also got `UNCERTAIN` 6 times and `BEHIND` once. That was one run, and has no test either.
