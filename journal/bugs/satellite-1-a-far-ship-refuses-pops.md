# satellite-1: a ship at 600 ms refuses pops with no fault

**Open. Found by** the [check from outside](../widening-the-check.md).

**How it showed.** Three ships at a round trip of 600 ms pop from 15 queues that they do not hold. 9, 19, 14 and 9 of their 360 pops were refused in four runs, with `BEHIND` in all that were printed.
No element was given twice. Five runs on `33a334c0` had no refusal, three of them side by side with the failing ones.

**Cause.** Not traced. The refusals come early, so the ship is probably still dialing the leader.
Of the ten commits to the cells between the two builds, the suspect is `92ad3d42`, which refuses a decision that cannot leave in time for its answer.

**Fix.** None was tried.

**Test.** `tests/promises/check.py --trials satellite --seconds 0 --seed 5` fails. No Rust test shows it.
