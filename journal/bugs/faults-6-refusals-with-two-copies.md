# faults-6: refusals with two copies

**Open, and not traced.** `cellmesh faults --duration 15m --seed 2 --core 4 --copies 2 --horizon 2s` failed on 084a8b4a, in a build without link-time optimisation, beside the other tests. No answer was wrong.

| round | broken | what was refused |
| --- | --- | --- |
| `dead-home`, by a black hole | `PoolsOutliveAHome` | Three reads at two depots got `BEHIND`, from 6 s after the home had died. |
| `long-backlog` | `HeldKeysAreServed` | Five requests at the returning field cell got `BEHIND`, on `{stock}`, which it holds. Two were additions. |

It has no test but that run.
