# overload-3: under overload, some replies and refusals come late

**Fixed, but for a command that has begun.** It cost time, and no wrong answer.

**How it showed.** On a crowded machine, 75 of 22,780 requests of a flood of 12 ms commands were answered after their bound. At three times the capacity of four depots, the p99 was 3 s in one run and 9 s in another.

    tests/promises/check.py --trials none --faults flood --seed 5 --copies 3 --seconds 45 --tail 2

| cause | fix |
| --- | --- |
| A connection was judged only in its turn, and a round of 128 costly turns takes seconds. | In a round of over 0.1 s, each client that waits gets a *glance* that often. It reads, passes on answers and refuses, but runs nothing. |
| A home ran up to 1,024 requests by one reading of the clock, and sent answers only after 128. So it ran requests that were late, and their writes became `UNCERTAIN`. | Its turn ends after 1 ms, as a client's does. |
| A late request at a home was refused only at the head of the queue, and withdrawals were read only once that was empty. | A queue that stands is searched every 50 ms, and messages are read ahead. |
| A turn ran four commands between two readings of the clock. | Under overload it reads it after each. |

That flood gave 217 late replies before, and 2 with the first two fixes and the search. Both came from the last cause. Those are single runs on a machine with no idle time, and the floods hit different cells.

**Not built.** Refusing at a home on entry, by an estimate of its queue. One costly command misleads that, and the search refuses in time with no guess. Letting short turns pass long ones [was tried](../admission.md).

**Tests.** In `sessions`, `admission::a_glance_runs_nothing_…` and `admission::a_home_with_costly_requests_…`.

**Expected to fail.** `overload::a_home_that_is_short_of_processor_time_answers_a_forwarded_write_or_refuses_it` in `sessions`.
