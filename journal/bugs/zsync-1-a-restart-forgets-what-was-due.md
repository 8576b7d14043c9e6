# zsync-1: a depot that restarts as its backlog's source dies gives old values

**Found by** testing sync, in 9 of 9 runs on 0.5.1.

**How it showed.** A depot's backlog had been crossing to another for 65 s. A ship that had returned 17 s before had all of it. The first depot was killed and the second restarted. Default reads there gave old values for 25 s.
With no restart, or no kill, they did not.

**Cause.** The restarted depot had forgotten the writes that it had only heard of, and the ship's short time since its return gave their link grace.

**Fix.** A cell notes on disk *which* writes in reach it lacks, and when they are due, in steps of 5 s (`goals/overdue.rs`). After a start they are due 15 s sooner than the note says, since the note may be 5 s old and a gap of 10 s keeps ages.
The note only ever makes a write due sooner. So a snapshot's note gives no old value, which is what undid the first attempt at [faults-1](faults-1-young-writes-pass-for-due.md). These dates count at that cell alone.

A backlog in over 1,024 stretches was at first not noted. Neighbouring stretches are now joined, which can only make a write due sooner
(`old_values::a_restarted_home_gets_no_new_minute_for_a_backlog_in_over_a_thousand_stretches`).

**A failed disk takes no note,** and looks like that of a cell which was killed when it failed. So a depot that has just started gives a lately returned ship's grace only to that ship's own writes.
Others that it lacks and the ship names are due at once, for its own reads alone, which then wait for their keys (`old_values::a_home_that_restarts_after_its_disk_has_failed_gets_no_new_minute`).

**Still open.** The ship's own writes may have been in reach before it was, through a neighbour or a courier file. So may those of a depot that is back from a split. If that earlier source is gone after the restart,
the disk and every peer are as if it had never come. Only giving no grace after any restart is then safe, and [restarts-1](restarts-1-no-minute-after-a-short-blackout.md)'s tests require that grace.
`old_values::a_home_that_restarts_after_its_disk_has_failed_gets_no_new_minute_from_a_writer_whose_neighbour_was_back_first` is expected to fail.
A depot could note its wall clock every few seconds, as a ship does, and so bound for how long its disk had failed. An idle depot would then flush its store that often, and a wrong clock would defeat it. That was not built.
Nor was a second idea: a ship could tell a depot that has just started whether it had neighbours. By the code, its writes can as well have come through a courier or an earlier contact with another depot.
So it would have to know on disk, before each leaves, which of its writes have ever left it.

**Tests.** In the links' `doubts`: `a_restarted_home_gets_no_new_minute_from_a_lately_returned_ship_that_is_the_only_source`, which was the expected failure, and `a_restarted_home_gets_no_new_minute_for_writes_that_were_not_due_yet`.
