# faults-6: refusals with two copies

**Open, and not traced.** `cellmesh faults --duration 15m --seed 2 --core 4 --copies 2 --horizon 2s` failed on 084a8b4a, in a build without link-time optimisation, beside the other tests. No answer was wrong.

| round | broken | what was refused |
| --- | --- | --- |
| `dead-home`, by a black hole | `PoolsOutliveAHome` | Three reads at two depots got `BEHIND`, from 6 s after the home had died. |
| `long-backlog` | `HeldKeysAreServed` | Five requests at the returning field cell got `BEHIND`, on `{stock}`, which it holds. Two were additions. |

It has no test but that run.

## With three copies, for a minute

`forwarding::pools_outlive_a_home_and_nothing_runs_that_was_not_answered` in `cells` failed once on the same cell code, on an idle machine. One of five depots was cut off by a black hole, and a minute later some connection at another had still not had twenty increments in a row answered.
Its link had stalled after 0.8 s and ended after 4 s, as usual. The test does not print the refusals. It passed in two earlier runs of all tests, and in 30 runs by itself, so it is not marked.

This is probably the first row's cause, and probably came with floors: neither had been seen before them. Suspect a floor or a pin of the lost home that outlives the loss. That is a guess.
