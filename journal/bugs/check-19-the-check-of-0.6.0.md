# check-19: what the check of the promises found in 0.6.0

**Open. Found by** the check of the promises, on the cells' code of `5d93725c`: 57 trials, of which 54 pass, and 11 rounds with 1,295,751 requests, 67 faults and 615 changes of the map.
No write was lost, counted twice or read stale outside a [documented limit](../promise-exceptions.md#exceptions), and no cell crashed.

All parts shared ten processors with each other and with other work, at a load average of up to 225. The release build ran ten rounds and seven trials, and a `quick` build of the same code the rest.
One round used a real disk, and the other parts a file system in memory.

84 violations had no excuse, and 11 only that of a cell with no processor time to spare. **So the check does not pass.**

| no excuse | busy processors | promise | what |
| --- | --- | --- | --- |
| 78 | | P22 | Requests were refused in the trials `deciding` (72) and `absent-leaders` (6), seed 7. The six that were printed got `NOREPLICA` within 1.3 s of their own cell's clean restart. That fits [rolling-1](rolling-1-noreplica-around-a-clean-restart.md), since fixed. |
| 4 | | P51 | Cells passed their 256 MiB, one with 324 MiB, in `--seed 1004 --copies 2 --gap 0.3 --faults upgrade,move,split`. That was [check-19a](check-19a-spare-threads-fill-the-memory.md), since fixed. |
| 1 | 9 | P22 | Refusals in that round. |
| 1 | | P63 | In `retiring`, `WAIT OWN` gave 0 after 30 s at a ship that reached one depot. That may have been a home no longer, so the trial now looks again. It is not traced. |
| | 2 | P18 | Late replies in a flood: [overload-3](overload-3-late-refusals.md). |

The run that [check-18](check-18-the-check-with-messages-and-leaders.md) expects to fail passed both of its rounds. 4,014 violations fell under a documented limit.

| limit | what | count |
| --- | --- | --- |
| X14 | a write went with its only disk | 2 |
| X31, X34 | a write that was out of reach, or half a transaction at another replica | 21, 141 |
| X80 | two winners, just as a fault began or ended | 4 |
| X63 | a token's retry stayed `UNCERTAIN` | 412 |
| X79 | refused in a flood | 2,863 |
| X71 | refused while a home or a link failed | 260 |
| X55 to X57, X59, X65 | refused after a start or a lost disk, behind a read, or in a move | 34 |
| X61, X62, X45 | a read or a listing refused behind a backlog or a late link | 238, 3, 28 |
| X53 | a session was closed | 8 |

No limit was taken away or widened. Two allowances in the trials are gone: a lost reply no longer excuses a trimmed entry, and what a ship holds is no longer taken from the map unchecked.

## The reproductions

All 28 scripts of 0.2.0's mended cases pass, on the `quick` build. So do 128 of the 138 of 0.3.0's bugs. Nine of the others are [the known ones](../reproductions.md), and 0.5.1 passed none of those in one run.
Among them `storm_collapses_when_reads_begin_to_wait` had 37% refused, on four shared processors. The tenth is new: `damaged_store_is_never_repaired` failed for its blob file.

## The scripts of the aims

| script | build | result |
| --- | --- | --- |
| `overload.py` | release | **Fails**, beside the other parts: 49% of capacity served and none within 3 s, and no recovery in 40 s |
| `overload.py backlog=1` | release | passes: 96% of capacity within 3 s, and calm after 2 s |
| `slow_depot.py` | release | passes: no error, and a p99 of 90 ms against 69 |
| `rolling_restart.py` | release | passes: none of 223,636 requests failed |
| `wait_after_loss.py` | quick | **No verdict**: a `SET` before a `WAIT` did not get `OK` |
| `scan_page_walks_all_expired_keys.py` | quick | **No verdict**: it loaded its keys too slowly |
| `rewritten_documents_fill_the_disk.py` | quick | passes: 1.2 times the data |
| `blocked_change_poll_uses_an_idle_link.py` | quick | passes: 97 B/s |
| those on a full disk, bits and a read-only image | quick | pass |
| the libraries for Python and Node | quick | All 23 pass on one cell. On six depots 17 do, and six get `CROSSSLOT` without [a hash tag](../../docs/libraries.md) |
| the cases of compatibility | quick | 312 of 352 |

## Second runs

These ran on the release build, after the rest of the check had ended. They do not undo the failures above.

| part | result |
| --- | --- |
| `overload.py` | passes, and is calm after 2 s. But it measured a capacity of 144,000 a second where the first run had 236,000, and so offered far less |
| `wait_after_loss.py`, `scan_page_walks_all_expired_keys.py`, the trial `retiring` | pass, once each |
| `damaged_store_is_never_repaired` | passes twice, as it did once on 0.5.1. In 30 more starts without a blob file, each read was right or refused, and the cell ended whole. The first failure is not traced |
