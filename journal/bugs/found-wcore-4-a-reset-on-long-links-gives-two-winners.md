# wcore-4: a reset on long links gave two winners

**Found** by a model tester.

**How it showed.** One reset of a depot's connections, at a round trip of 1 s, gave 3 to 8 numbers twice.

**Cause.** A home counted as cut off after 3 s without a link. The new handshakes took longer.

**Fix.** At round trips of over 0.7 s it is seven of those, once any core cell has answered a dial. That takes two, and gets 4.5 s.

The first fix gave every long link all seven, so a home that was really cut off refused decisions for up to 14 s. A silent link also lasted 4 s and four round trips, and now lasts 4.1 s or three.
Among three real depots at a round trip of 1 s, the home decided 4.5 s after a reset that lasted, against 7.0 s, and 5.0 s after a silent cut, against over 12 s. The timeouts have since lost another 0.3 s. Short resets gave no number twice.

**Cost.** A long link that is silent for just over 4 s now counts as cut.

**Tests.** The two `one_winner::late_copies::a_home_on_a_long_link_…` in `sessions`. The link's timeout has no test of its own.
