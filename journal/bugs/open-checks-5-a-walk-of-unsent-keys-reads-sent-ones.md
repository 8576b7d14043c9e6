# open-checks-5: a walk of unsent keys reads sent ones

**Mended.** Found by CI: `returns::a_return_after_a_move_and_restarts_…` failed with "ship read 648 units", where 51 is usual. 0.8.0 has the same code.

**How it showed.** Only when the test ran fast. Two copies on four processors failed 12 of 30 runs, and 10 to 20 copies none of 200. The first guess, a longer time in the dark, changed nothing.

**Cause, by a trace of each read.** The sweep read its 40 units. The rest were read by the checkup that asks whether a dark ship has an unsent key.
The ship had been cut off and killed just after its sweep, and had saved that homes have 7,169 of its writes in one stretch, and all in the others.
The walk joined neighbouring stretches that lack the same writes, and went by the least that was homed in any of them. So it read sent keys, until it came to an unsent one.
`MESH UNSENT` paid the same. No answer was wrong, since each key is looked at before it is listed.

**Fix.** `Homed::part_of` goes by each stretch's own entry. Afterwards none of 40 runs failed, two at a time. It costs nothing.

**Test.** `sent::a_walk_reads_no_sent_keys_where_homes_are_known_to_have_more_than_elsewhere` in `sessions`.
