# wcore-6: a clean stop keeps a large write

**Narrowed, and still open. Found by** a model tester.

**Showed as** an old value on a pool's new connections. A home had taken 4 MB and got SIGTERM, with 4 Mbit/s between the depots.

**Cause.** The handover ended after 2 s, though the link was working.

**Fix.** It goes on for up to 13 s from the signal while no linked home has one of the cell's own writes. Such a stop takes that much longer.

**Still open.** A write that needs longer stays until the next start, as after [a crash](sessions-13-a-dead-leaders-last-writes.md). A longer wait would break the promise that a cell stops within 15 s.
To refuse those reads instead, the other homes would have to be told each such key, and keep that on disk. That was not built, for lack of time.

**Tests.** `large_values::a_clean_stop_hands_over_…`. The one that takes a minute is expected to fail.

**A second model's verdict.** No cell can both stop within 15 s and have the value served meanwhile. But the old value can become a refusal, since this cell, unlike a crashed one, knows what it leaves behind. It could send the names of those keys ahead of the values, and the other homes would give `BEHIND` for them until it is back or retired. So the wrong answer has a fix.
