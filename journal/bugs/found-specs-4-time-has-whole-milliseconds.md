# found/specs-4: `TIME` has whole milliseconds

**Found by** a model tester, on 0.6.0.

**How it showed.** A limiter that names requests by `TIME` let over 400 through for 100.

**Cause.** The reply was the turn's milliseconds times 1,000.

**Fix.** Each call gets a microsecond later than the cell's last, and keeps it over its tries. The last three digits come from the uptime, so the reply is true only to a millisecond.

**Test.** `scripts::no_two_scripts_at_a_cell_get_the_same_time` in `session`.
