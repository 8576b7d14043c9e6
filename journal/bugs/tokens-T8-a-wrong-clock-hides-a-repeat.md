# tokens-T8: a clock that is 30 days off hides a repeat (open)

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship was restored in the dark with its clock 30 days ahead, and repeated an order. The total was -80 for -40.

**Cause.** A token is free again after 7 days, and only the writers' clocks tell such a new use from a repeat.

**Fix.** None. Three ways were worked through on paper, and none was built.

Deciding by cause calls every run a repeat that had not seen the first. But a ship that is restored from an old backup and rightly uses the token
again after 7 days has not seen the first either, and its saved write would be voided. Until it links, it has the same bytes and the same clock as in
this bug.

Bounding the gap by the clock of the cell that settles mends only a clock that is ahead, and lets a settling cell whose clock is behind void a right
write.

Forbidding a second use of any token would turn such uses, which work today, into lost writes.

What might work is to correct the minutes in a ship's unsent receipts when it learns the agreed time.

**Tests.** `once::a_repeat_counts_once_though_the_restored_cells_clock_is_30_days_ahead` in `sessions` is expected to fail.

**Cost.** None.
