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

**The ship's own writes** may have been in reach before it was, through a neighbour. The ship knows that: it dated them when its link to the neighbour came up, and tells that date. The depot used to put its grace over it.
A depot that has just started now goes by the told date for its own reads. Writes that were made in the dark are dated at the ship's return, so a lone ship keeps its minute
(`old_values::a_home_that_restarts_after_its_disk_has_failed_gets_no_new_minute_from_a_writer_whose_neighbour_was_back_first`).

**Still open.** A ship that has restarted as well has forgotten that date, and a courier file gives none. The disk and every peer are then as if the earlier source had never come.
That takes a failed disk, a restart within 10 s, the loss of the earlier source, and the courier or the ship's restart. `old_values::nor_does_it_if_that_writer_has_restarted_too` is expected to fail.

| option | why it was not built |
| --- | --- |
| Give no grace after any restart. | [restarts-1](restarts-1-no-minute-after-a-short-blackout.md)'s tests require it. |
| A depot notes its wall clock every 5 s, and takes the time since that note off the minute. | A disk can fail while its depot is idle, as in the test, so an idle depot would have to flush that often too. And a failed disk looks like a crash, so each depot that was down for a minute would give no grace. |
| A ship notes on disk which of its writes have left it. | Its neighbours would take those for due after it restarts, unless a word could mark them for depots alone. That needs a new format. |

**Tests.** In the links' `doubts`: `a_restarted_home_gets_no_new_minute_from_a_lately_returned_ship_that_is_the_only_source`, which was the expected failure, and `a_restarted_home_gets_no_new_minute_for_writes_that_were_not_due_yet`.
