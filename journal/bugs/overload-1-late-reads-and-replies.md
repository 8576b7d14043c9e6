# overload-1: refused reads beside a paused depot, and late replies after a restart

**Open. Found by** the check of the promises, only on machines with many runnable threads for each processor.

**How it showed.** Default reads got `BEHIND` while a depot was paused, although another home was sound. Just after a restart, replies took up to 5 s.

**Cause.** It is inferred, since neither was traced. A read must first notice that its home is silent, which takes at least 0.75 s, and then ask another. Both steps are slower on such a machine, and the deadline stays at 2.6 s.

**Tried.** The router gave up a home by itself once a read had waited there for 0.65 s, if no write was under way and another peer was linked. Any answer brought the home back.
That made the test below pass, and eleven others in `sessions` fail, so it was not kept. A slow home looks like a silent one, and so does one that is waiting for a backlog.
Reads that would have been answered got `NOREPLICA`. In `witnesses::a_linked_home_that_is_slow_to_answer_is_not_taken_for_lost`, a read gave `nil` although the write was in reach.
Asking a second home while still listening to the first was not built: a request is under way at one home only.

**Why it stays.** Asking every home at once would multiply the load that causes this. And a cell whose threads get no turn for 5 s can send nothing meanwhile, not even a refusal.

**Test.** `overload::a_read_goes_round_a_paused_home_although_every_step_is_slow` in `sessions` is expected to fail. It gives each of the two steps 1.5 s. The late replies have no test, since one could only stop the process.

## A clean restart fails requests at other cells

**How it showed.** On a loaded machine the fault suite's `rolling-restart` failed one or two pipelines. They got `BEHIND` or `UNCERTAIN` at their deadline.

**Traced**, with three to five suites at once on a few shared processors:

- A home holds a request until it has what the asking cell was shown by the other home. That took up to 2 s, and some requests failed before any cell had stopped.
- Single merges on a link between homes took up to 0.8 s. In a profile of one suite, merging had 4.5% of the cells' processor time. Whether they waited for a processor or a lock was not traced.
- A route that had left the stopping home turned back to it when the next check found the new home behind, up to three times in 2.5 s. Each turn owes the last server's writes anew, and the last one is forced.

**Changed.** A route with a sound or slow server no longer turns to a home that stops. The price is that a key which the new home lacks waits there, although the old one could still answer.
`turning::a_route_does_not_turn_back_to_a_home_that_stops` in `sessions` fails without it. Its effect on the suite's failure rate was not measured, and the lag between homes remains.

**Ruled out.** Nice 4 for all syncing: the suite's cells have one command thread, so it does not apply.
