# tokens-T8: a clock that is 30 days off hides a repeat

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship was restored in the dark with its clock 30 days ahead, and repeated an order. The total was -80 for -40.

**Cause.** A token is free again after 7 days, and only the writers' clocks told such a new use from a repeat.

**Fix.** A receipt says whether its own cell wrote it with no core cell linked. When the other run's receipt reaches that cell, it dates the write again from the present time
and its running time: exactly if it has not restarted, and otherwise no later than is possible. It also takes the other run for no later than its arrival. If the runs are then within 7 days, it voids
one, and that spreads like any write. It tries again each minute until it has the core's time. With right clocks nothing changes.

**Rejected.** Deciding by cause calls every run a repeat that had not seen the first, and so voids a right new use at a restored ship. Letting every replica bound the gap by
when the receipts came does so at a home that is refilled. Forbidding a second use would turn uses that work today into lost writes.

**The limit.** The running time does not count while a cell is off. Take a ship whose clock is 30 days ahead at the repeat on day 1, and that is then off until day 31, when its clock is right.
Every cell then has the same bytes and clocks as if the ship had rightly used the token anew on day 31, which must count. So no rule is right for both. The same goes for a clock that was behind before a restart,
which looks like time spent off, and for the first run's clock if its disk is gone: only the arrival of its receipt bounds it.

That argument covers a new use that is voided because the first run's clock was ahead only if the first receipt reached no other cell over 7 days before. Otherwise a home knows the first run to be older, but no cell can act on that alone:

- The ship sees a receipt of day 30 arrive after its own run of day 31. That is just what it sees after a true repeat with right clocks, which it must void.
- The home sees a receipt that it has had since day 0, dated 30, and a second that is dated 31. That is just what it sees if the ship repeated on day 1 with its clock still ahead, and stayed dark, which it must void.

Each replica voids by itself, and a void is never undone. So a fix must bring both ages to every replica before it settles: a new form of receipts on links and in courier files, which no earlier release could be linked to.
That form was not built, and it would mend only a ship that runs on until it links.

**Tried, and undone.** A core cell added its own time to each receipt as it came, after the bytes that earlier releases read. If that showed the first run to be misdated and over 7 days older, homes left the
verdict to the ship, which knows its own run's age.

| history | before | with that |
| --- | --- | --- |
| The clock is 30 days ahead at the first use, and right at a new use on day 30. | voided | right |
| The same, but the ship restarts before it links. | voided | voided |
| The clock stays 30 days ahead, and a repeat of day 1 reaches a home on day 9. | right | twice, until the ship's void comes, if ever |

So it traded a wrong answer for a likelier one. The second row allows no fix: every cell then has the same bytes and clocks as after a repeat on day 0 with the clock still ahead, at a ship that was off until day 30.

**Tests.** In `sessions`: `once::a_repeat_counts_once_though_the_restored_cells_clock_is_30_days_off` fails without the fix, and
`once::a_new_use_of_a_token_counts_though_the_restored_cells_clock_is_30_days_off` shows the other side.
`once::a_repeat_whose_clock_is_set_right_while_its_cell_is_off_for_as_long_counts_again_and_is_listed` and
`once::a_new_use_of_a_token_whose_first_was_dated_30_days_ahead_is_listed_if_it_is_taken_for_a_repeat` show the limit and its notice.
`once::a_new_use_of_a_token_counts_though_its_first_was_dated_30_days_ahead` is expected to fail.

**The notice.** The verdicts are as before, and a doubtful one is listed in `MESH CONFLICTS`. The ship lists its run if it was taken for a new use, was written in the dark before a restart, and the running time
does not show 7 days between the two. A home lists a run that was taken for a repeat if the first receipt reached it before the date that it bears, and over 7 days before the second's.
Listing every pair that had an unconfirmed clock was rejected: that is each ordinary repeat of a ship that was restored in the dark, and thousands of true repeats would hide the one in doubt.
So nothing is listed if the first run was misdated and reached no home in those 7 days, or if it alone had a clock that was behind.

**Cost.** One byte after each stored receipt. A home shows such a repeat twice until the ship's void has come. If the first run's clock was ahead, a right new use at a restored
ship is voided if the ship hears of the first within 7 days.

**A second model's verdict.** A ship that runs on until it links could be mended, so [that part is open](../weakened-promises.md#limits-that-were-doubted).

**[Judged again](../what-merges-define.md).** A fix exists for a ship that runs on until it links, so that part stays an open bug.
