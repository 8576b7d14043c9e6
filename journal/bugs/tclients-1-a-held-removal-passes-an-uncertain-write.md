# tclients-1 and tcore-3: an `UNCERTAIN` write outlives a later removal once the cell holds its key

Found by testing stock clients and the core.

**How it showed.** `SADD` got `UNCERTAIN`, the key came to that cell by a hold or a move, and the same session's `SREM` said 0. The member came back with its home.

**Cause.** Only the router knows of such writes, and a range was left to the connections once their leases had run out.

**Fix.** A range stays with the router until their homes have said what they have.

**Test.** `given_up::one_that_ran_unheard_is_taken_by_a_removal_at_the_cell_that_has_come_to_hold_its_key` in the `sessions` tests.

**Cost.** Commands on that range take the slower way through the router until then, which is for as long as that home is lost and listed.
