# core-5: after a restart behind a backlog, reads of a held range wait for the link

Found by testing the core.

**How it showed.** A ship had once forwarded a write to a tag and restarted soon after. At every later start, even `LOCAL` reads of that tag waited for a fetch.

**Cause.** A record that is open at a stop does not say how far its writer went, and only a `WAIT` ever found out. So each start owed all that the writer had by then, its whole backlog included.

**Fix.** What the writer first says of the range after the start is saved as that record's end, within a minute.

**Test.** `before_restarts::a_forwarded_write_that_has_arrived_holds_up_nothing_after_later_restarts` in the `sessions` tests.

**Cost.** None. A record whose writer has left the range, or has lost a disk, stays unknown until a `WAIT`.
