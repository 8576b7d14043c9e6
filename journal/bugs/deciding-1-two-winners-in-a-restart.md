# deciding-1: two depots won one lock during a clean restart

**This is open.** It is a wrong answer. No write is lost beyond the usual merge.

**How it showed.** `tests/promises/check.py --trials deciding --seconds 0 --seed 7` failed in one of two runs, on starved cores. The stop took 7.6 s, and the second win came just before the new process answered.
Splits, moves and drains gave one winner, as does the quick restart in `cells/deciding.rs`.

**Likely cause, from reading only.** Three paths run deciding work with no lease. The first two need no starvation, and the first fits the timing.

1. `Routes::way_to_leader` waives the leader once dialing it has failed for a while, and the next home then runs the request without `Executor::mandate`. When the leader returns, its links come up one by one.
   A cell that is linked asks it, while one that is not still sends waived work to the heir, which has already given its consent.
2. `mandate` passes at once if the cell is first among the linked homes, while the layout names another. The two can differ while a cell starts or stops.
3. Both waits end after 1.3 s, and a slow cell's lease lasts up to 4 s.

**Next.** In a `sessions` test, keep a leader down for 10 s, link it to the heir alone, and race it against a third cell. A fix for the first path would have the heir refuse waived work for a while after the leader's link has come back.
