# history-6: `STRICT` is stale just after a restarted ship's link comes up

Found by the list of known bugs.

**How it showed.** For one one-way delay after a ship's link came up, a home's `STRICT` read lacked what the ship had saved in the dark.

**Cause.** A greeting with a tenure of 4 s or more ended the wait for the peer's first word, and a tenure ran on across gaps.

**Fix.** Tenure has no part in it any more. A new peer may hold anything, and none of it placed, until it has said otherwise: see [merges-11](merges-11-strict-beside-a-silent-link.md).

**Test.** `words::strict_reads_wait_for_a_ship_from_the_moment_that_it_is_linked_again`.

**Cost.** `STRICT` reads wait for about a round trip whenever a link comes up.
