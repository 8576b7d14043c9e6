# tsess-6: with a depot down, a restarted ship holds up the first write after every quiet minute

Found by testing sessions. The fix of [tcore-1](tcore-1-a-restart-forgets-unanswered-writes.md) caused it.

**How it showed.** Those writes got `BEHIND` on a far link, also for held keys.

**Cause.** A write waited while the home that an earlier run had written to was being dialed. The wish for that link ends after an idle minute, and the next write began the wait again.

**Fix.** A range waits for that dial once. Later writes still dial, and wait only if the link is up.

**Test.** `given_up::a_home_that_stays_away_after_a_restart_holds_up_only_the_first_writes` in the `sessions` tests.

**Cost.** The first writes after such a restart still wait for 1 s and five round trips, and on a far link get `BEHIND`. A write that comes just before that home's link is up again is concurrent with the unanswered one.
