# mesh-16: two holes in the check at start

**How it showed.** Both were documented exceptions of 0.3.0. A snapshot that lacked only its last two seconds passed for current if their sender had restarted. A copy behind a far slower link
than its last took itself for dark after 1.9 s.

**Cause.** Nothing tells such a snapshot from a disk that was only stopped, and that served after 2 or 10 s with a new minute of grace. A copy went by the round trip that it had once measured.

**Fix.** A start no longer earns that minute, so default reads wait for their keys. That is the fix of merges-9, and nothing more was needed. A copy waits 8 s, whatever it had measured.

**Tests.** `disks::a_snapshot_that_nothing_gives_away_answers_no_read_with_an_old_value`, which fails on 0.3.0. In `crates/core/mesh`, `a_start_in_silence_waits` now demands 8 s of every copy.

**Cost.** A copy that starts in silence serves after 8 s. If its dials are refused, it still serves at once.

**Impossible.** If the sender is out of reach, the snapshot and all that the cell hears are the same as after a power cut, when it must serve. And for any wait, a slower link looks dark until then.

**Left.** At such a snapshot `LOCAL` reads, and the replies of writes such as `INCR`, go by the disk until the backlog has merged, as they do at any cell that is behind. So do default reads
for 60 s, if the snapshot was taken in the dark or its link comes up more than 10 s after the start.
