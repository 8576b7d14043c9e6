# satellite-1: a ship at 600 ms refuses pops with no fault

**Found by** the [check from outside](../widening-the-check.md).

**How it showed.** Three ships at a round trip of 600 ms pop from 15 queues that they do not hold. 9, 19, 14 and 9 of their 360 pops were refused in four runs, with `BEHIND` in all that were printed.
No element was given twice. Five runs on `33a334c0` had no refusal, three of them side by side with the failing ones.

**Cause.** `92ad3d42` refused a decision that could not be answered in time, and erred twice. It took the link's handshake for its round trip, which was 1.2 s for 0.6 s. And it left out the 0.25 s for which a connection still waits for an answer.
A first pop can leave 1.8 s after it came, once the leader is dialed and has greeted, and is then answered at 2.4 s.

**Fix.** At a field cell the refusal goes by the time from the link's start to the peer's greeting, if that is shorter, and counts 0.2 s of that grace.

**Guessed wrong.** The grace alone left 2 to 5 refusals in each run. Only a trace showed the handshake. And depots must keep the earlier refusal, since their leader's copy crosses a long link too: without it a model tester saw `UNCERTAIN` in place of `BEHIND`.

**Tests.** `one_winner::a_far_pop_that_leaves_late_…` in `sessions`. `a_pop_is_refused_if_it_cannot_leave_…` now has its delay on the way back, where the greeting meets it.
`tests/promises/check.py --trials satellite --seconds 0 --seed 5` had 19 refusals before, and none in three runs after.
