# moves-2: `STRICT` reads wait for a ship that has nothing to say

**Fixed. Found by** [the check of the promises](check-17-the-check-with-queries-and-queues.md), as `BEHIND` in clean restarts while slots moved. Moves alone did it too.

**Cause.** For 10 s after a ship links, a home waits for its word wherever its [inventory](tlast-1-an-idle-return-refuses-reads.md) has writes that the home has not heard of. Two faults made that last.

- A stretch of the inventory was struck out only once the home knew *all* of it. A home of one part of a split tag never did.
- The wait is to end 2.5 s after the ship has found the range a home. But one time stood for all of its ranges, so each move of another started it again.

A move makes a ship dial the new home, and a restart renews all links. So both kept those 10 s going.

**Fix.** Each part is struck out by itself, and each range has its own time.

The trials `moves` and `restarts` with `--copies 2 --gap 0.3` refused 1 to 24 reads in each of five runs before, and none in the first run after.

**Test.** In `links`, `words::a_returning_ships_other_home_waits_no_longer_than_its_word_takes`.
