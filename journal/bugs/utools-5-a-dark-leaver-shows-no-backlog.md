# utools-5: a dark cell that is leaving a range shows no backlog

**Found by** testing the operator's tools.

**How it showed.** A ship heard of its `MESH RELEASE` and went dark again with 1.8 MB unsent. Its `backlog_bytes` was 0.

**Cause.** It counted only the ranges that it holds, and a leaver holds none.

**Fix.** It counts every range that lists it.

**Test.** `returns::a_dark_ship_counts_the_writes_of_a_range_that_it_is_leaving` in `cells` fails without the fix.

**Cost.** None.
