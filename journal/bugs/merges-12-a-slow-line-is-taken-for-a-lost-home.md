# merges-12: a slow line is taken for a lost home

From the list of known bugs.

**How it showed.** A depot on 2 Mbit/s closed the connections of bulk writers while a slot moved, with no link broken.

**Cause.** Probes queued behind the forwarded writes, and the round ended without them.

**Fix and cost.** As for [sessions-7](sessions-7-a-slow-probe-erases-witnesses.md).

**Test.** `witnesses::a_linked_home_that_is_slow_to_answer_is_not_taken_for_lost` in the `sessions` tests.
