# merges-2: the storm's collapse

**How it showed.** It came from the list of known bugs of 0.3.0. On a machine short of CPU, refusals went from 1.6% to 41% once reads began to wait, also for keys that no ship held.

**Cause.** A loop. A late worker made every default read `STRICT`. Those reads waited and left wants behind, and a turn of the worker took all wants, so it grew to 30 s.

**Fix.** A read works out from the timeline what is due, and keeps its mode. A turn takes about a thousand keys. The fetch of a refused read is withdrawn to the background,
at both ends. The first of these alone left 17% refused.

**Tests.** In `links`: `a_default_read_that_lacks_nothing_due`, `a_default_read_waits_for_a_write_that_falls_due`, `the_fetches_of_refused_reads_hold_up_no_later_read`
and `a_turn_of_reading_ahead_is_short`.

**Cost.** The fetch lane has one new note, `Withdraw`. The reproduction, with 16 cells on 3 processors of a busy machine, still refused 4.3% at first and 9.7% later. Two later runs, on a machine with ten runnable threads for each processor,
took 370 and 420 s to reach the merge, and gave no verdict. So it has not passed clearly.

**Still open.** Only the worker fetches a key whose write is overdue, so its reads are refused while the worker gets no turn. `a_default_read_of_an_overdue_key_is_served_while_reading_ahead_is_held_up`
is expected to fail. That this accounts for all of the storm's remaining refusals has not been shown.

**Tried.** The worker shares a small pool of threads with the links' polls, so it was given a thread of its own, and its turns were timed. The reproduction ran once each way, on a machine with five or more runnable threads for each processor.
Neither run reached its verdict in 480 s. Up to then, a turn in the shared pool had waited for a thread for about 0.1 s at most, so nothing pointed to the pool. That was not kept.

**Tried again, and failed.** The worker got a thread of its own with the short time slice of urgent work, and a late turn left out background fetches while any read waited. The reproduction ran with and without that at the same time,
on the same six processors of a machine with a load average of 200 to 400. Both were offered more than they could serve.

| | refused in the first 50 s | from 80 s on |
| --- | --- | --- |
| without | 2.4% | 12.7% |
| with | 2.6% | 11.7%, some for keys that no ship holds |

That is no gain beyond chance, so it was not kept. Alone on three processors of that machine, 0.5.0 refused 0.8% and 12.9%.

**Why some refusals must stay.** An overdue write that is only on the ship must be shown, so the read needs turns of threads at both cells within its 2.9 s. If they get none, its only other answers are a stale value or a late one,
after which stock clients send their pipeline again.

**Whether merges stall.** The reproduction's storm ran beyond its usual end, once for each row, on three processors of a full machine. The load took about one of those, and the depots 1.1 to 1.6.

| requests a second | refused in the dark | in the merge | backlogs |
| --- | --- | --- | --- |
| 9,000 | none | up to 44%, then up to 19% | With a floor of 132 s, all were under 250 kB after 250 s. The storm called them merged after 362 s, and passed its check of every key. |
| 20,000, as in the reproduction | up to 38% | up to 78% | All were under 300 kB after 640 s, but most cells trailed too far to be `caught_up`. The load never fell, and the run was stopped after 780 s. |

So merges went on under both. Nearly all refusals were `OVERLOAD`, and the reproduction's load was too much for those processors with no merge at all.
In a profile of the first run, commands took 28% of the depots' time, fetches 17% and the log 12%. No function of ours took over 5%. Nothing was changed.
