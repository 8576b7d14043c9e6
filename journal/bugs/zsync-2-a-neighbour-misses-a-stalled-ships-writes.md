# zsync-2: a neighbour's `STRICT` read misses the writes of a ship whose homes have stalled

**Found by** testing sync, in 10 of 16 runs on 0.5.1.

**How it showed.** Four ships formed a ring, with two depots, at 60 kB/s and a round trip of 200 ms. One ship wrote five times a second. It restarted, and 3 s later its lines to both depots stalled for 9 s.
`STRICT` reads at the neighbour that it dials waited from 2 s into the stall. At 7.1 s, just as the ship's second link to a home ended, they briefly gave a value from before it.

**Cause.** A neighbour expects the ship's word for 4 s after the ship has said that a range is not placed, and for as long as the ship says that a failing link still has that range. But the ship also waits for a link that syncs nothing yet,
as one does just after a restart. It said nothing of that link, so the neighbour took 4 s of quiet for an agreement that their link would not sync the range.

**Fix.** A field cell with a range that is not placed counts as unsettled while any of its links to the core is failing.

Dropping the 4 s, and waiting for a word that the link will *not* sync, was the other choice. Only the mesh knows that, at both ends and by two maps, and a depot whose other homes are down would wait for every idle ship.

**Test.** The links' `doubts::a_neighbour_expects_a_ships_word_until_all_of_that_ships_stalled_links_to_homes_have_ended`. Without the fix it reads a value that is 8.5 s old. The run on real cells was not repeated.

**No bug.** Behind a backlog, such reads also missed writes of 5.1 to 5.9 s before. The bound is 5 s for each link on the way, and the way is that of the links which sync the range: here two, by the depot.
