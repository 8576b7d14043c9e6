# check-8b: moves keep a write in reach that no cell has, and reads wait for it

It cost refusals, and no data or wrong answer. Found by [the check of the promises](check-8-what-the-last-check-left.md).

**How it showed.** After rolling restarts and moves during a long backlog, forwarded reads got `BEHIND` for 25 s. The record shows that forwarding had no part in it: default reads of one range were refused at its homes too, while writes and `LOCAL` reads were served.

**Trace.** 17 rounds of those faults ran with builds that logged what reads waited for. In one, all default reads of a range were refused for about 40 s. They waited for one write of a depot, which every replica named as in reach and none had.
It was named for 90 s, through seven moves of that slot, and ended about 16 s after the last link that had named it.

**Cause.** When a span leaves a link, what the peer had said was in reach there counts for 16 s more, since a backlog may be between two links. That is passed on like any other goal. So each move within that time keeps it for another 16 s,
until it has crossed ten links. A write that no cell has then outlives the 54 s after which default reads wait for it.

In the test the write goes with a disk. Where the traced one came from is not known, since that round lost none. Nor is it shown that the first records had this cause: their logs do not say what the reads waited for.

**A wrong guess.** A large announcement could silence its link for many seconds, since each pays for its bytes. None that was logged had over 4.9 kB.

**Fix.** A parked goal is passed on apart from the others, with its end, so no later move renews it.

Counting each move as several links would also have ended it in time. But it would end a real backlog's goal early in a run of moves, and reads would then be stale.

**Test.** `moving::a_write_that_went_with_its_disk_holds_up_no_read_while_its_slot_keeps_moving` in `sessions`.
