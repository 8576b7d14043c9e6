# guards-12: idle connections keep cells from linking

**Found by** the list of known bugs of 0.3.0.

**How it showed.** Behind 3,000 idle connections a ship linked after 30 s.

**Cause.** Handshakes were first come, first served.

**Fix.** A newcomer to a full lobby ends the oldest connection of the host that has most.

**Test.** `net::idle_strangers_make_way_for_a_cell`, `lobby::tests`.

**Cost.** None.
