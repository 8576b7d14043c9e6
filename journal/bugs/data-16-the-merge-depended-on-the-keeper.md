# The merge depended on when the keeper had passed

**Found** in the list of known bugs. It was documented as a limit.

**How it showed.** The core made a counter with a deadline while a ship was dark, and the ship made one of the same name with a longer life. That life
kept the core's count only if they met before the keeper had deleted it.

**Cause.** Any longer life kept all of a key, while the keeper went by what the dark cell could have received.

**A first fix** let a life keep a counter or a `SET … EX` string only if they held a write in common. That took back the longer life for keys that were made
apart, and was undone: see [values-3](values-3-longer-life-loses-when-made-apart.md). The keeper still made a difference in 6 of 120,000 histories.

**Fix.** The keeper leaves such keys for a dark cell, within a bound. Beyond it the dependence remains, and that file shows why it must.

Four more ways in which the keeper changed an answer, even with all cells linked, are closed:

- A counter goes on with its expired run, but starts a new one once that is deleted. A life judged by the run's dots whether it had seen that key end. It now
  judges by the first life of the other's line.
- An `EXPIRE` in the past stored no time, so its data counted as ending when the next life was set, unless the keeper had deleted it. It now stores when it was
  set. The keeper also waits for reports from after that, where it had taken any.
- A write named a life that was spent, unless the keeper had deleted that. It now names none such.
- The claim by which the keeper left a write to a `PERSIST` did not hold for one that the `PERSIST`'s cell had seen end. It now ends within that life.

**Tests.** `random_lives::the_keeper_may_pass_at_any_time` plays each history with the keeper and without, and
`a_keeper_that_is_short_of_room_changes_no_answer_unless_the_dark_cell_sets_a_life` does so beyond the bound. Beside them are the shrunk histories, such as
`data_under_a_past_deadline_ends_when_that_is_set_whether_or_not_the_keeper_passes` and `longer_lives::a_deadline_in_the_past_waits_for_reports_from_after_it_was_set`.

**A fifth way** showed in 1 of 120,000 histories. `SET … EX` noted the first write of the key that it replaced. For a run that went on after a cut, that is
the dot after the cut, which may be a dead life's, while a run that began after the keeper had passed has its own. A concurrent life that began after the string
had ended then took it for the same key only in the second case. The last write alone would let the keeper delete a key that a dark cell has, so it now notes the
stretch from the first to the last: `random_lives::a_life_keeps_an_ended_string_whether_or_not_the_keeper_had_deleted_the_run_before_it`.

**Cost.** 6 B in a deadline that is set in the past, and up to 7 B in a `SET … EX` that replaces a counter.
