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

**The last case.** A ship that has restarted as well has forgotten that date, and a courier file gives none. Only the depot's disk can tell that time has passed unnoted.
So a linked depot notes its wall clock (`goals/pulse.rs`): every 5 s while it lacks any write, and otherwise every 16 s. After a start, the time since comes off the minute of its first links, for its own reads alone.
`old_values::nor_does_it_if_that_writer_has_restarted_too` was the expected failure.

| option | verdict |
| --- | --- |
| Give no grace after any restart. | [restarts-1](restarts-1-no-minute-after-a-short-blackout.md)'s tests require it. |
| Renew the note only while the depot is not idle. | Built first. It is safe, but depots that were idle before a short blackout gave no grace, and failed one of those tests. |
| A ship notes on disk which of its writes have left it. | It needs a new format, and covers no courier. |

The cost is that an idle depot writes every 16 s. And one that was down for a minute looks like one whose disk had failed: its reads fetch the keys of a backlog that meets it in its first 10 s.

**Tests.** In the links' `doubts`: `a_restarted_home_gets_no_new_minute_from_a_lately_returned_ship_that_is_the_only_source`, which was the expected failure, and `a_restarted_home_gets_no_new_minute_for_writes_that_were_not_due_yet`.
