# xsync-2: a depot's backlog gets no minute after a split if ships reach the other side too

**Found by** testing sync. 0.5.0 has it too.

**How it showed.** A depot and its ship were cut from the others for 65 s, and took 9 MB. All links then returned at 30 kB/s. Within 1 to 8 s, about 85% of default reads of those keys got `BEHIND` on the other side. No read was stale.

**Cause.** By the code, the core counts as one for a ship's tenure. So a ship that stayed with either side seems to have been joined all along, its link to the other side gets no grace, and the dates that cross it are long due.
That rule keeps a ship that changes homes from starting the minute again, so a fix must tell the two apart.

**Fix.** The receiver tells them apart. If it has had every word in time, then all that was in reach of it before this link came has its date already. So nothing that a ship names is due until 38 s after its link came up,
which is how long a word lasts. The ship's own dates count only where the receiver is new to the range, or a word was late (`Source::date`).

The other side so gets 38 s and not 54. The rest is the gap in which a backlog may have been between two links.

**Tests.** In the links' `doubts`: `a_long_splits_backlog_has_grace_though_its_ship_reaches_the_other_side_too`, and `a_ships_backlog_from_across_a_long_split_is_due_a_minute_after_its_link`.
