# ledger-2: a ship on a satellite link popped what a depot had popped

**Found** by a model tester.

**How it showed.** At a round trip of 600 ms, a ship's first pop got an element that the leader also gave.

**Cause.** The dial took longer than 1.3 s, and any other home then ran the work.

**Fix.** A home decides only under [a lease](../deciding-in-one-place.md), and the asker only chooses where to send. The asker still tries the next home after 1.3 s, which sends the work back if the first has the lease.

**Test.** `one_cut_link_gives_no_second_winner_and_only_delays_the_cells_at_its_ends` in `sessions/one_winner.rs`. Its last case has a ship with no link to the leader.
