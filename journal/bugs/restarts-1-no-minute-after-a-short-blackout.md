# restarts-1: no minute after a short blackout and a restart

Found by the blackout drill. The fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it.

**How it showed.** In `cellmesh drill --data 300MB`, the p99 of reads while merging rose from 7 ms to 420-880 ms, at bystanders too. With `--data 60MB`, no read was behind after the first 0.7 s
of the merge: all waited for their keys.

**Cause.** A ship noted that it was dark only 10 s after its last link had ended, which is 14 to 18 s after a silent cut. The drill's blackout can be shorter. The ship then took itself to have been joined all along,
and no restarted depot knew better, so its whole backlog was due at once.

**Fix.** A field cell that had no backlog either way when it last heard from the core notes that as soon as its links have ended or missed a ping (`goals/darkness.rs`). No write can then be much older than the gap.
After a restart it counts as joined for 12.5 s, so reads answer at once for 41 s. The note goes with the first link, so further restarts earn nothing.

**Tests.** `words::a_ship_that_had_no_backlog_has_grace_though_every_cell_restarts_in_a_short_blackout`. `a_ship_that_had_an_old_backlog_has_none` holds the other side.

**Cost.** A third value of the note `dark`.

**Still open.** Such a ship has 41 s and not 54. There is no grace where every cell that knew a backlog's age restarts while it is linked, or before it has missed a ping. That would need ages on disk, which was not tried.
`words::a_young_backlog_keeps_its_minute_though_every_cell_restarts` is expected to fail.

The fix did not change the drill that showed the bug: on an idle machine, three runs with 300 MB still had a p99 of 440 to 840 ms. Its blackout is presumably too short there for the note, but that was not traced.
