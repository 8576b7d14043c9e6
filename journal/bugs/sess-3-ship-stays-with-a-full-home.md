# sess-3: a ship stays with a full home although a healthy one is there

Found by testing sessions.

**How it showed.** All forwarded writes got `MISCONF` at a ship that had no link to the other home, or that had once seen that one full too.

**Cause.** A field cell's route with any home counted as settled. So it dialed no other, and sent no probe that would have cleared the mark.

**Fix.** A route whose server takes no writes is not settled. Its check dials and probes all homes.

**Test.** `detours::a_home_whose_disk_was_full_is_used_again_when_the_other_fills` in the `sessions` tests. It covers the stale mark, not the missing link.

**Cost.** Requests to such a range keep its probes going. Writes get `MISCONF` until the check has moved it.
