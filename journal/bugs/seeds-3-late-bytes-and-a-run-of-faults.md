# seeds-3: three more causes of failing seeds

**Found by** the simulator, just after the fixes of [seeds-2](seeds-2-seven-seeds-that-fail.md).

## The last bytes of a dead home

**How it showed.** A `STRICT` read at a depot lacked a ship's write of 4.5 s before, where the bound was 3 s. That was seed 2002179, the only failure in 3,000, and seed 439 on other code.

**Cause.** The ship's home had restarted or reset their link, but bytes that were under way kept arriving. So the ship did not take the link for failing, and told another home that its range was placed.
That home dropped the backlog with the first one's word, although its own link to the ship worked. A full buffer on a satellite line does the same.

**Fix.** A ship counts a range as placed only at a home whose word is on time (`goals/reach.rs`). Having the other home wait wherever a linked ship's own writes leave its reach would cost less.
But that would miss writes that were never announced, and those of a neighbour.

**Test.** The links' `doubts::a_ships_writes_stay_in_reach_while_a_full_buffer_still_brings_it_the_bytes_of_a_dead_home`.

**Cost.** While a home's word is 2.5 s late at a ship that is also linked to another replica, `STRICT` reads of its ranges wait at every replica. Before, they waited only at the ship.
A later trial saw them refused for up to 6 s, in 4 of 5 runs (zsync-3).

## An honest neighbour was disconnected

**How it showed.** In seed 751, on code whose timing differed, a ship disconnected its neighbour for withholding its word.

**Cause.** Depots restarted or reset their links six times in a row, so some range was always in doubt. While a ship's own link is failing, it expects its neighbour's word, and that counted against the neighbour.

**Fix.** The 80 s stand still while a link of the cell's own to the core is failing. That seed then passes on the same code. A neighbour whose own links keep failing for 80 s is still disconnected, since it does keep reads waiting.

**Test.** `doubts::the_time_that_a_ships_own_link_takes_to_fail_is_not_held_against_its_neighbour`.

**Cost.** A stolen cell can withhold its word for that much longer.

## A word that was no longer expected

**How it showed.** A stale `STRICT` read at a depot in seed 443, on code whose timing differed.

**Cause.** A home that no other core cell speaks to expects a linked ship's word for 4 s, and then takes it that their link will not sync the range. When the ship's own link began to fail later, that only prolonged a wait, and began none.

**Fix.** The word is expected for as long as the peer says that its way to those ranges is failing (`goals/expected.rs`). The seed was not run again on that code.

**Test.** `doubts::a_home_that_had_ceased_to_expect_a_ships_word_expects_it_again_when_that_ships_link_fails`.

**Cost.** `STRICT` reads at such a home wait for that time, as they do at any other.

After these fixes, 18,000 fresh seeds had [one failure](seeds-4-a-depot-stays-behind.md), of another kind.
