# open-merging-1: a move or a clean restart leaves rate limits with no deadline

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/merging`.

**Breaks** P158: `INCR`, then `EXPIRE` if it gave 1, works at linked depots. Its exceptions are the increments of a silent home and of a holding ship, and neither is needed here.
This is tclients-7 again, for plain string counters, which count as fixed.

A user's first request comes to one depot, and the second to another as the first sets the deadline. No request fails, and `EXPIRE` gives 1. After the deadline the counter shows 1, with `TTL` -1.
`INCR` never gives 1 again, so nobody sets a deadline, and that user is locked out for good once the count passes the limit. In the scripts the depots are 20 ms apart, and every counter has that race.

| trigger | counters that stay, by run | control |
|---|---|---|
| 18 moves of the slot, with no fault. The balancer makes such moves by itself. | 19 of 2,422; 14 of 3,582; 21 of 3,178; 28 of 3,354 | 0 of 2,603 |
| SIGTERM and start of the home that relays between the other two. It has no clients, and both depots that count are sound and linked. | 26 of 8,622; 45 of 10,902. Lighter forms of the script gave 16, 24, 9, 6 and 0. | 0 of 5,190, 1,668 and 1,378; once 17 of 7,417 |

That one failed control shared its processors with two other clusters, and all 17 came within 0.7 s. So a short stall probably does it too.
The bad moments are a move, the first 0.1 s after the stop, and the first second after the start. Restarts also did it with no added delay and clients that race only by chance: 1 of 104, 3 of 1,426 and 2 of 2,432 counters, against 0 of 6,134.

**Causes,** read and not proved. The replies' times and cells fit them.

- **a.** A leaving home "neither serves nor takes frames" (`mesh/src/handover.rs:3`). So an `EXPIRE` that it has just run never gets the increments, claims nothing, and replies at its limit of 0.54 s (`session/src/work/stragglers.rs:27`).
  That was 20 of the last run's 28: 15 sent to the leaver, and 5 to the new home, which probably still forwarded.
- **b.** `are_in_backlog` (`stragglers.rs:124`) takes any goal that names the writer for a backlog. A link that begins to sync a span names all that its peer has not confirmed, however young (`ahead/src/goals/announce.rs:74`).
  So the asked home answers before it has the deadline (line 135), or the setter claims before it has the increments (line 150). Such an `EXPIRE` returns in 23 to 71 ms, as all 45 of one run of restarts did.
- **c.** Only active homes are asked (`stragglers.rs:76`), while a joining one may serve already. In 7 of that run of moves' other 8, the second `INCR` went to the new home. Cause b fits those too.

**Scripts.** `a_move_leaves_rate_limits_with_no_deadline.py`, `a_clean_restart_leaves_rate_limits_with_no_deadline.py`.
