# guards-5: a stolen cell reads a range that it has released

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The thief listed itself as leaving, asked for frames, and got a value that was written after the release.

**Cause.** A link synced both ways with any member. Only the leaver's own good will kept it from asking.

**Fix.** The mesh tells each link where a field peer is leaving. There the link sends no frames, answers no fetches and lists no keys. The peer's frames are still taken.

**Test.** `trust::a_cell_that_has_released_a_range_is_sent_none_of_it_and_still_hands_over`, `ahead::a_peer_can_fetch_nothing_that_is_withheld`.

**Cost.** None: an honest leaver never asked.
