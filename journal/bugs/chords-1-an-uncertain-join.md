# chords-1: a Celery chord is lost with an uncertain transaction

**Open.** It was a [lead](leads-not-followed.md): 4 of 200 chords never fired, though all their parts had run.

**Trace.** Four workers at two depots ran chords of three parts over 40 ms round trips, and logged each failed call with its task. The leader was paused six times for 3.2 to 4.8 s, and killed twice.

| chords | never fired | parts that never ran | tasks that ran twice |
| --- | --- | --- | --- |
| 200, with parts of 0.1 s | 6 | 0 | 0 |
| 300, with a `visibility_timeout` of 10 s | 6 | 0 | 0 |

Each of the 12 had a part whose *join* failed: the transaction that adds its result to the chord's sorted set and counts that. No other call of theirs did.

1. The join goes to the leader as that is paused. After 0.9 s of silence it gets `UNCERTAIN`, which is true.
2. Celery takes that for the task's failure, and joins the part again as failed.
3. That write mostly waits 2.5 s behind the first, whose outcome is not known, and fails too. The chord then hangs, and the worker may exit. If it gets through, the chord ends with an error.

Workers also exited on an `UNCERTAIN` of the `SET NX` by which they take their lock for unacknowledged tasks.

**Options,** weighed against that trace and not built:

| option | why not |
| --- | --- |
| Close the connection, as for a transaction that only sets | Celery does not send a join again after that either. Some second joins were closed so, and their chords hung. |
| Send it again to the next leader, since `ZADD` can be repeated | If the first ran and was confirmed, two parts can both count the last, and the callback runs twice. If it was not confirmed, it comes back after the chord's keys were deleted. |
| Give each decided transaction a token of the cell's own, which the next leader honours | It is right, but each would keep a receipt and a reply for days. And the second try must wait until the first can no longer start, which is past the time for a reply. |
| Wait out the leader's silence, as a waiting pop does | It would save the joins of pauses under 2.5 s, and none of these. |

**Tried** in the simulator, with the test's client doing what the cell would. The leader is paused for 4 s, at each of the first steps of a join.

| the join is sent again | outcome |
| --- | --- |
| with no token, after another part has joined | At one moment of five, the first try had run. The other part and the second try both counted 3, so the callback would run twice. |
| under a token | Always right. At four moments of seven the reply came after 1 s. At the other three, only the paused leader could say what the join had counted, and the reply came after 4.2 s. No connection waits so long. |

What is left is a longer wait for clients that say that they have one, together with the token.

**Tasks that ran twice** did not come again, so that lead is still untraced. By Celery's code, a task whose acknowledgement is lost stays listed and is queued again, as with Redis. No task was queued again in these runs.

**Test.** `one_winner::open_bugs::a_transaction_whose_leader_is_paused_…` in `sessions` is expected to fail.
