# seeds-12: a pop passes its pipeline's deletion

**Fixed. Found by** the second play of seed 52009276 on 084a8b4a, once in 14,000 seeds.

**How it showed.** A session at a home pipelines `DEL k`, some reads of `k`, and `SPOP k`. The deletion gives 1 and the reads show nothing. The pop then gives a member.

**Cause.** Connections run a range themselves while the published *table* says that it is local. Before a request leaves such a range, the router adds all that the replica has to the base. But it asked the *route* whether the range was local, and that changes first.
Here the answer to another connection's decision had found the router locked, and was taken at the start of the turn that also had the pop. That made a debt, so the route was no longer local, and the table followed only at the turn's end.
The pop left without the deletion. On real cells the router is often locked, so any request that a home sends elsewhere could miss its connection's last writes.

**Fix.** It goes by the table too.

**Wrong guesses.** Sending a pipeline's decisions to all leaders at once, and sending a tag's writes to its leader. Neither has a part in it.

**Tests.** `deciding::a_pop_follows_what_its_pipeline_has_run_here_…` in `sessions`. Odd seeds now have the turn `Duel`, and find the bug, planted as `forgotten-own-write`, in 2 of the first 60.

| that turn | seeds that fail |
| --- | --- |
| Random pipelines of plain writes and pops, beside a slow router and lagging homes | 0 of 100 |
| A pop, then a pipeline while the router is held and only the cell's own sync is late | 0 of 60 |
| The same at a home that does not lead, on connections that do not decide by themselves, twice as often | 2 of 60 |

## An uncertain write over a later one

A test of real cells once ended with an `UNCERTAIN` write's value over a later write, on a key of a cluster port. Its record was not kept.
The second play checked that order only within one session. It now does for all of a cell's connections while every cell is in reach, and the turn `Outlast` makes such writes. That finds `unfenced-write` in 2 of 60 seeds, and nothing else.
So it is not explained. If that home was out of reach, the writes were [concurrent](../../docs/clients.md#sessions).
