# check-21: a script is refused while it waits for a message's writes

**Open, and one cause that fits it is fixed.** It costs refusals, and gave no wrong answer. In the trial `messages`, a ship's script once got `BEHIND what this request needs from another cell did not come in time`, just after a depot's clean restart.

**Trace.** The trial ran with only its changes of the map and its clean restarts, four times each, and logged every slow request.

| build | machine | longest wait | refused |
| --- | --- | --- | --- |
| `6a66f77c`, release | crowded | 2.6 s | 4 |
| with the fixes of [faults-10](faults-10-a-strict-read-is-refused-late.md), `quick` | less so | 1.3 s | 0 |

Every slow request that was read was a script. With no fault at all, those at ships often took 0.5 to 1.1 s. By the code, a script waits for [the writes that its cell's messages name](../../docs/queues.md#what-a-pop-or-a-message-waits-for).
Messages cross at once, and writes to or from a ship take a window of up to 1 s. So a script starts with over a third of its time spent.

| case | what the record shows |
| --- | --- |
| A depot restarts. | Three depots' scripts on one tag were refused after 2.6 s. Two that were sent in the same 0.4 s, at other cells, were answered after 1.8 and 1.9 s. |
| Several depots are drained and admitted within seconds. | Scripts on one tag waited up to 2.2 s at five cells, and one at a ship that holds it was refused. |

**One cause.** A request that was sent again took along all causes of that moment, also those of messages that had come since it was made. So each change of its leader began a new wait of a window or more.
That fits the first case, but was found in the code: the run that logged each try had no long wait.

**Fix.** Once a request has left with nothing ahead of it, later causes count for it only if they are announced, as old ones do.
The first attempt fixed the causes at a request's first look for a way. A read that waited behind its own pipeline's pop then missed the job, and `a_read_in_the_pipeline_of_a_pop_…` failed.

**Test.** `causes::a_read_that_is_sent_again_waits_for_the_writes_of_earlier_messages_only` in `sessions`.

**What is left.** The second case is not traced, and so has no test. In twelve simulated runs of such scripts beside restarts, moves, holds and releases, with two ships, the longest wait was 0.98 s.
Two ways to win back the window were weighed and not built:

- A ship could send its writes at once with each message that names them. A busy publisher would then lose all that windows save on a thin link.
- A home could fetch a lacked cause from the ship that wrote it. It now asks holders only for what they have announced.
