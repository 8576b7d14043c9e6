# check-16: what the check of the promises found on `4b4530d1`

**Open. Found by** the check of the promises, on a release build and a machine that ran other tests too: 37 trials, and 33 rounds with 2,966,950 requests, 300 faults and 218 changes of the map.
The rounds had seeds 901 to 903, and four chosen ones had a flood, a long backlog and a failed disk. No write was lost, counted twice or read stale outside a [documented limit](../promise-exceptions.md#exceptions), and no cell crashed.

18 violations had no excuse, and 3 only that of a flooded cell. So the check does not pass.

| count | promise | what | cause |
| --- | --- | --- | --- |
| 9 | P61 | A flush ran just after `MESH FLUSH OFF` and a crash of all voters. | [flush-1](flush-1-a-crash-goes-back-one-map.md) |
| 2 | P64 | In the trial `overload`, cells that had stood still for up to 3.4 s never said `OVERLOAD`, in three runs of three. Every reply was right. | The trial was wrong: its cells had little to do, and answered all that had waited as soon as they woke. They refused it on `2656e6ce`, probably until `0c19cd35` left such requests to their connection's clock. The trial now floods the cells as well, and each must refuse a transaction. |
| 6 | P22 | Requests at a depot got `UNCERTAIN` or `BEHIND` 17 s after it was admitted again. | The machine's own disk had stalled (seed 902, round 9). A held write took 0.7 ms at the median at the ship on a tmpfs, and 540 and 570 ms at the two on the disk, with up to 1.8 s. Each round now prints its slowest sync, which excuses nothing. |
| 1 | P22 | A forwarded read got `BEHIND` 20 s after one home's disk had become slow. | The judge was wrong (seed 901, round 10). The read stood in one pipeline behind a token's retry for the same key, which only the slow home could answer (X63), and a key's commands run in order. The judge now grants just that. |
| 3 | P18 | Replies took up to 4.5 s in a flood. | [overload-3](overload-3-late-refusals.md) |

21,329 violations fell under a documented limit. A lost write counts once for each read or value that lacks it.

| limit | what | count |
| --- | --- | --- |
| X14 | a write went with its only disk | 790 |
| X26, X27 | a resend with no token, or a token that a lost disk had forgotten | 133, 29 |
| X31, X32, X34 | a write that was out of reach, or half a transaction at another replica | 60, 26, 234 |
| X63 | a token's retry stayed `UNCERTAIN` | 7,212 |
| X79 | refused in a flood | 5,248 |
| X71 | refused while a home or a link failed | 4,624 |
| X60 | refused for a bad disk | 1,685 |
| X54 to X57 | refused after a start or a lost disk, or behind a read | 778 |
| X61, X62, X45 | a read or a listing refused behind a backlog or a late link | 274, 46, 116 |
| X53 | a session was closed | 74 |

The round of restarts by the runbook had no violation without an excuse.

Of the [reproductions of 0.3.0's bugs](../reproductions.md), 129 of 138 pass, and the other nine are those of 0.5.1. In `storm_collapses_when_reads_begin_to_wait`, on four shared cores, 45% of requests were refused from 80 s on.
All 28 scripts of 0.2.0's mended cases pass.

**On earlier builds**, one `STRICT` read lacked a ship's write after 10.8 s, during a move on cells that were starved of processor time. Three links would allow that, and it was not traced.
Two upgrades from 0.5.1 under load, with three dark ships and moves, lost nothing.
