# overload-3: under overload, some replies and refusals come late

**Open.** It costs time, and no wrong answer.

**How it showed.** On a crowded machine, 75 of 22,780 requests of a flood of 12 ms commands were answered after their bound. At three times the capacity of four depots, the p99 was 3 s in one run and 9 s in another.

    tests/promises/check.py --trials none --faults flood --seed 5 --copies 3 --seconds 45 --tail 2

**Cause.** A connection is judged only in its turn, and a round of 128 costly turns takes seconds. The late replies among depots were not traced.

**Tried.** Letting short turns pass long ones: see [admission](../admission.md). The next thing to try is a sweep between turns that only reads and refuses.
