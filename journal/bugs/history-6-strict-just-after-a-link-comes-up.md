# history-6: `STRICT` is stale just after a restarted ship's link comes up

Found by the list of known bugs.

**How it showed.** For one one-way delay after a ship's link came up, a home's `STRICT` read lacked what the ship had saved in the dark.

**Cause.** A greeting with a tenure of 4 s or more ended the wait for the peer's first word, and a tenure ran on across gaps.

**Fix.** Tenure has no part in it any more. A new peer may hold anything, and none of it placed, until it has said otherwise: see [merges-11](merges-11-strict-beside-a-silent-link.md).

**Test.** `words::strict_reads_wait_for_a_ship_from_the_moment_that_it_is_linked_again`.

**Cost.** `STRICT` reads wait for about a round trip whenever a link comes up.

## Before reading ahead has had a turn

On a busy machine the list's reproduction still failed now and then: in 1 of 4 runs on 0.5.0, and in 3 of 5 on later code. Where it was looked at, the one stale read came within 10 ms of the link.

**Cause.** A new link made reads wait only once the task for reading ahead had seen it, and `MESH STATUS` could show it before then.

**Fix.** The network's own call marks the link as new, and `STRICT` reads wait until that task has had its turn (`ReadAhead::note_link`). The reproduction then passed in 8 of 8 runs.

**Test.** `words::strict_reads_wait_for_a_linked_ship_while_reading_ahead_has_yet_to_get_a_turn`.

**Cost.** After any link has come up, a cell's `STRICT` reads wait for one turn of that task.
