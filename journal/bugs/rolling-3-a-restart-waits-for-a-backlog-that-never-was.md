# rolling-3: a restart among moves refuses reads for 4 s

**Found by** rolling restarts of four depots with two copies, beside a move each second. About one restart in 30 showed it. It is probably among the refusals of [check-19](check-19-the-check-of-0.6.0.md).

**How it showed.** Default reads of one slot got `BEHIND` at a depot that had just started, although no cell had a backlog.

**Cause.** A cell notes on disk where it lacks overdue writes, and after a start its reads wait there for 4 s or until a peer names such a write.
The note also had ranges that the cell had dropped, and for some seconds those that it had caught up on. No peer names anything there, so the wait took its whole time.

**Guessed wrong.** `read_waits` said `first_word`, so the links' first words were suspected. A trace showed that those had come after 0.5 s.

**Fix.** The note leaves out dropped ranges. It is renewed whenever an overdue write is not among its dates, and says so with a mark. A start then waits only where the replica lacks one of those writes.

**Test.** `words::a_restart_just_after_an_overdue_backlog_has_merged_…` in `links` fails without the fix. Dropped ranges have no test of their own.

**Cost.** One more byte in the note, which 0.6.0 passes over.
