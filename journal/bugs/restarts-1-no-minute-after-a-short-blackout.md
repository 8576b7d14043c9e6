# restarts-1: no minute after a short blackout and a restart

Found by the blackout drill. The fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it.

**How it showed.** In `cellmesh drill --data 300MB`, the p99 of reads while merging rose from 7 ms to 420-880 ms, at bystanders too. With `--data 60MB`, no read was behind after the first 0.7 s
of the merge: all waited for their keys.

**Cause.** Ages were in memory. A ship noted that it was dark only 10 s after its last link had ended, which is 14 to 18 s after a silent cut. The drill's blackout can be shorter. The ship then took itself to have been joined all along,
and no restarted depot knew better, so its whole backlog was due at once.

**A first fix, which was not enough.** A field cell that had no backlog either way when it last heard from the core notes that as soon as its links have ended or missed a ping. That takes 4.3 s, and the drill's blackout lasts
only as long as its writes. On a busy machine that was 13 s, which hid the bug. With less data, a blackout of 4.5 s gave 2 fetches, and one of 2.1 s gave 442 and a p99 of 610 ms at bystanders.

**Fix.** A linked field cell notes how old a backlog of its own can be: the time since it last had none either way, or since it was joined (`goals/darkness.rs`). It renews the note every 5 s unless it is idle. After a start,
its links count as that old, plus the longest gap that does not start the minute again. So restarts in a row use the minute up. A disk that had failed may hold a note from long ago, so the wall clock's time since the note
counts where that is more. A wrong clock alone can only take grace away. With the fix, a blackout of 3.1 s gave no fetch.

The first version gave that grace to the ship's own reads too, and `disks::a_snapshot_that_nothing_gives_away_answers_no_read_with_an_old_value` failed: a snapshot has a young note, and lacks what came next. So those reads
have it only if the note also says that the ship's writes had gone unanswered for a second. `words::a_ships_own_reads_have_grace_only_if_it_had_ceased_to_receive` shows both cases.

**Tests.** In `words`: `a_young_backlog_keeps_its_minute_though_every_cell_restarts`, `a_young_backlog_keeps_its_minute_if_cells_restart_before_the_ship_has_missed_a_ping` and `a_ship_that_had_no_backlog_has_grace_though_every_cell_restarts_in_a_short_blackout`.
The other side is held by `a_ship_that_had_an_old_backlog_has_none`, `restarts_in_a_row_do_not_keep_a_backlog_young` and `a_note_that_a_failed_disk_could_not_renew_keeps_no_backlog_young`.

**Cost.** Two more values of the note `dark`, and a small write every 5 s at a field cell that is not idle. Such a ship has 36 s and not 54, since a restart must not start the minute again.
