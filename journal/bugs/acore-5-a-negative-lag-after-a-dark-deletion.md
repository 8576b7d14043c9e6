# A group's lag was negative after a dark `DEL`

**Found by** a model tester, on real cells.

**How it showed.** A dark ship deleted a stream of 10, while the depot read those and added 3. The lag was then -7. With fewer reads it was merely too low.

**Cause.** With one adder the lag comes from counts, as in Redis. The deletion took entries that no header counts.

**Fix.** The first entry names the one before it. If the header knows nothing of that, the lag is counted from the lanes. A trim notes this in the header before it takes the evidence.

**Test.** `the_lag_is_what_a_dark_deletion_has_left_to_read` in `types`.
