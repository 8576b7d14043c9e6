# ttools-6: a start with `--accept-data-loss` issues stock again

**Found by** testing the operator's tools.

**How it showed.** A dark ship's log was damaged, and the start that found this had the flag. The ship issued its 40 a second time.

**Cause.** The flag cleared the damaged ranges before stock had seen them.

**Fix.** Stock notes the run of the latest damage that it has seen. Damage that is new to it, and has no ranges left, ends the cell's terms everywhere.

**Test.** `damaged_files::a_ship_whose_damage_is_given_up_at_the_start_that_finds_it_issues_nothing_twice` fails without the fix.

**Cost.** After such a start, the cell's stock in undamaged ranges is held back too.
