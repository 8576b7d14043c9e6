# A rate limit's old window came back at a merge

**Found** by testing values. It came with the fix of [values-3](values-3-longer-life-loses-when-made-apart.md).

**How it showed.** A dark ship counted 100 in a window that then ended. Long after, the depot began a window with 1. After the merge it showed 101.

**Cause.** A longer life kept any concurrent one, however long ago that had ended. An idle cell's last window is still a life, and only lapses were judged by time.

**Fix.** If both keys are dated and hold no write in common, a life with a time leaves out one that had ended before it began. Asking whether either cell had started
anew would be nearer the meaning, but the keeper deletes the evidence.

**Test.** `longer_lives::a_rate_limit_leaves_out_the_window_that_had_ended_at_an_idle_cell`.

**Cost.** Of two counters that were made apart, one that had expired before the other was given its first deadline stays expired.
