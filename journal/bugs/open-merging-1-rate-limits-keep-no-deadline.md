# open-merging-1: a move or a clean restart leaves rate limits with no deadline

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/merging`.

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

**Fix.** All three causes were real. What may be claimed is now fixed by the other homes' answers, and no longer by when the claim is made. Each names its last increments of that key, and an answer counts only if it comes before the reply.
So a claim is safe at any home and at any later time.

- **a.** A setter that has stopped serving the key has a staying home make the claim. That waits for protocol 9.
- **b.** A goal no longer ends either wait. It has the key fetched. Only a home that lacks the whole counter answers at once, since it would count 1 itself. Named increments are claimed for 10 s after the reply too.
- **c.** Joining and leaving homes are asked too.

A hash or sorted set is a counter too if only increments have made one of its first 32 members, and `GETEX` waits as `EXPIRE` does.

| not chosen | why |
| --- | --- |
| The home that counted always claims | It may be the one that leaves. |
| A leaver serves until its waits are over | Each move would wait for a clock, and steady traffic would hold it for good. |
| Search all of a hash for counters | Each `EXPIRE` of a large hash would read it all. |

**Tests.** In `rate_limits::`, `a_counter_keeps_its_deadline_at_each_moment_of_a_move`, `…_while_no_frame_crosses_between_its_homes` and `so_does_a_field_or_a_score_…` fail on 0.8.0. The scripts left 0 of 4,001 and 0 of 6,921 counters.

**Cost.** Each `EXPIRE` of a hash or sorted set at a home looks at up to 32 members. An asked home opens the key, and behind a backlog the race costs a fetch each way. In turn the setter no longer waits for a home's writes to other keys.
On busy processors an `EXPIRE` of a hash of 4 or 32 fields took its home 31 to 46 µs, and one of a set, which has no such look, 27 to 41. That is within the noise of three runs.
