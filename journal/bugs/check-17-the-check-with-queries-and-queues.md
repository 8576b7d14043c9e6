# check-17: what the check of the promises found on `c4af8b9b`

**Narrowed to [check-18](check-18-the-check-with-messages-and-leaders.md). Found by** the check of the promises, on a release build and a machine that ran its parts side by side: 42 trials, and 30 rounds with 4,258,693 requests, 203 faults and 1,147 changes of the map.
The rounds had seeds 1001 to 1003, and seven chosen ones had restarts, floods, a long backlog and slow disks. Each part ran once.
Every trial passed. No write was lost, counted twice or read stale outside a [documented limit](../promise-exceptions.md#exceptions), and no cell crashed.

34 violations had no excuse, and 147 only that of a cell with no processor time to spare. All are refusals or late replies. So the check does not pass.

| count | promise | what | cause |
| --- | --- | --- | --- |
| 30, and 4 on busy processors | P22, P9 | Reads got `BEHIND` during restarts by the runbook, with three moves or splits asked for each second. Most of those that were looked at were `STRICT`. In one round the cells were often not all caught up 30 s after a restart. | [moves-2](moves-2-an-inventory-never-settles.md), since fixed. Seed 1002, round 3, and seed 1004, round 2. `03b8f140` gave 14 refusals in one of two rounds of `--copies 2 --gap 0.3 --faults upgrade,move,split`. |
| 3 | P9 | `GETDEL` at a home got `UNCERTAIN` while links between depots flapped or were congested. | The judge was out of date: that command now [goes to the key's leader](../../docs/deciding.md). It is judged as forwarded since this check. |
| 1 | P22 | A write got `BEHIND` 6 s after a home had died, and its connection was closed. | That session's last write to the key had been `UNCERTAIN` (X53). The judge grants just that case since this check. |
| 129, 14 | P64, P18 | Replies in floods came late, some after over 5 s. [check-16](check-16-the-check-after-the-redesign.md) had 3. | [overload-3](overload-3-late-refusals.md) |

15,201 violations fell under a documented limit. A lost write counts once for each read or value that lacks it. No excuse was taken away.

| limit | what | count |
| --- | --- | --- |
| X14 | a write went with its only disk | 235 |
| X26, X27 | a resend with no token, or a token that a lost disk had forgotten | 203, 12 |
| X31, X32, X34 | a write that was out of reach, or half a transaction at another replica | 19, 8, 279 |
| X63 | a token's retry stayed `UNCERTAIN` | 2,848 |
| X79 | refused in a flood | 9,782 |
| X71 | refused while a home or a link failed | 1,389 |
| X60 | refused for a bad disk | 8 |
| X54 to X57, X59, X65 | refused after a start or a lost disk, behind a read, or during a move | 85 |
| X61, X62, X45 | a read or a listing refused behind a backlog or a late link | 137, 72, 71 |
| X53 | a session was closed | 53 |

Of the [reproductions of 0.3.0's bugs](../reproductions.md), 129 of 138 pass, and the other nine are those of check-16. In `storm_collapses_when_reads_begin_to_wait`, on shared cores, 54% of requests were refused from 80 s on.
All 28 scripts of 0.2.0's mended cases pass.

**On earlier builds**, whose cells were starved of processor time, [two depots won one lock](deciding-1-two-winners-in-a-restart.md), a clean restart closed a session, and restarts and moves gave refusals.
One read lacked another home's write after 5.6 s. An upgrade from 0.5.1 under load, with three dark ships and moves, lost nothing on `a8cae6a2`.
