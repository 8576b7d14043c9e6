# wcore-4: a reset on long links gave two winners

**Found** by a model tester.

**How it showed.** One reset of a depot's connections, at a round trip of 1 s, gave 3 to 8 numbers twice.

**Cause.** A home counted as cut off after 3 s without a link. The new handshakes took longer.

**Fix.** At round trips of over 0.7 s it is seven of those, and 14 s at most. So a home that is really cut off refuses decisions for that long.

**Test.** `one_winner::late_copies::a_home_on_a_long_link_is_not_cut_off_…` in `sessions`.
