# design-2 and record-2: one cut link gave two winners

**Found** by a model tester.

**How it showed.** With one link cut among three depots, 43 of 60 locks had several winners. So had locks at a ship that reached only a neighbour.

**Cause.** A home that could not reach the leader decided without a lease, and so did a leader whose lease was 1.3 s late.

**Fix.** A home decides only under [a lease](../deciding-in-one-place.md), and the asker only chooses where to send. Another depot carries the link. No decision goes to a field cell from another cell.

**Test.** `one_cut_link_gives_no_second_winner_and_only_delays_the_cells_at_its_ends` in `sessions/one_winner.rs`. Also `slow_answers_between_the_homes_give_no_second_winner`.
