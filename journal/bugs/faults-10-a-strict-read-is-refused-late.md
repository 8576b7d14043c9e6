# faults-10: a `STRICT` read is refused late

**Fixed.** `cellmesh faults --duration 15m` failed on `861b1188`, a release build on five processors of a busy machine. In the round with a long backlog and moves, four requests of `STRICT` sessions
got `BEHIND a backlog may hold a newer value` after 4.3 and 4.5 s, where 4 is the bound.

**Wrong guess.** That a read waits at its depot, and then once more at the home that it goes to when its slot leaves. A connection has one clock, whatever way its requests take, and
`backlogs::a_read_that_waited_for_a_fetch_at_its_own_cell_…` already showed that. The next guess was one long turn, or a lock that a nice thread holds.

**Trace.** That round came again on four processors that a second cluster shared, with a log of each late reply's turns, and of each step of a loop that took over 0.3 s.

    cellmesh faults --duration 4m --only long-backlog,move,split,hold,drain

Every alarm was set for the right time. In the worst case it was due after 3.14 s, and the connection's next turn came after 4.59 s. Yet only one step in the whole run took over 0.3 s.
So the loop went on, and passed the client over. Default reads and writes were as late. `STRICT` ones stood out since they often use their whole wait.

| cause | fix |
| --- | --- |
| [Glances](overload-3-late-refusals.md) were planned only between two slices of clients' turns. But peers get three passes in a row, at a round's end and the next one's start, and a starved depot's take over a second. | They are planned before any turn. At first that was after one, which by the code left out turns in which another thread took the loop over. No test showed that. |
| A glance ran nothing. A read that waits at its own cell is refused only when it is offered again, so it needed a full turn. | Once a connection's wait has run out, its glance is a full turn. |

The first fits the trace. The second was found in the code, and fits the first report's words.

| three such rounds, one run each of the `quick` build | longest reply | verdict |
| --- | --- | --- |
| before | 4.6 s | 10 late replies, and an increment counted twice after a resend |
| after | 3.8 s | every promise held |

The longest since were gaps of 1.7 to 2.1 s with no turn, in the same second. They were not traced. Replies after 3.0 to 3.4 s remain on such a machine: see [faults-5](faults-5-the-suite-on-a-crowded-machine.md#late-replies).

**Tests.** `event_loop::tests::a_client_whose_alarm_rings_…` in `server`, and `backlogs::a_read_that_waits_for_a_fetch_at_a_busy_cell_…` in `sessions`. Each fails without its fix.

**Cost.** One comparison for each turn, and one look at the sockets for each 0.1 s of a long round.

## A pause was taken for overload

Another run gave `OVERLOAD` for 22 requests on held keys, at a ship that had been paused for 2.9 s.

**Cause,** from the code. A request was excused for a standstill only if its connection had had no turn since it arrived. That left out those that were queued when the pause began, and those whose connection got a turn before
its socket was read. Twelve of those make a crowd.

**Fix.** Each request is excused one standstill. A second counts, so that commands which each block a loop for seconds still make an overload.

**Tests.** `admission::requests_are_no_overload_after_one_standstill_…` in `sessions`. Two older tests there had stood for a busy cell by giving no turn at all for over a second. They now give turns meanwhile, and expect the same.

## A held write behind a `STRICT` read

**Open.** In three runs on starved processors, a ship refused writes to held keys with `BEHIND the cell that holds the key is too far behind`. Each was in a `STRICT` session's pipeline that had taken 2.9 s or more.

A pipeline with a write has one clock. If a read uses up its wait, the write behind it has 0.3 s for the disk. A log of such writes caught two that just made it: the ship, which has 64 MiB, had stopped all writes
for 0.1 s or more while a large key merged. Other writes wait that out. The refusals themselves did not come in that run, so this only fits them.

Ending such a read's wait sooner would refuse reads that are served today, also in calm rounds. It was not built.

**Test.** `backlogs::a_held_write_behind_a_strict_read_…` in `sessions` is expected to fail.
