# check-18: what the check of the promises found with messages, scripts and absent leaders

**Open. Found by** the check of the promises, on a release build of `6972498a`: 53 trials, and 22 rounds with 3,180,338 requests, 116 faults and 429 changes of the map.
Each part ran once, side by side on one machine. The rounds of seed 1001 used a real disk, and the rest a file system in memory.
No write was lost, counted twice or read stale outside a [documented limit](../promise-exceptions.md#exceptions), and no cell crashed.

18 violations had no excuse, and 200 only that of a cell with no processor time to spare. So the check does not pass.

| no excuse | busy processors | promise | what |
| --- | --- | --- | --- |
| 1 | | P42 | `MESH RETIRE` took a ship with unsent writes: [retire-1](retire-1-a-ship-with-a-backlog-was-retired.md). |
| 13 | 199 | P64 | In one of three floods, replies came over 4.3 s after their requests: [overload-3](overload-3-late-refusals.md). Seed 1002, round 6. |
| 2 | | P22 | `STRICT` reads got `BEHIND` while slots moved. See below. |
| 2 | | P22 | Deciding commands got `UNCERTAIN` at a depot 0.3 s after its own clean restart, on links with delay. Trial `absent-leaders`, seed 7. It is not traced. |
| | 1 | P25 | A listing got `BEHIND` beside a long backlog and moves. |

11,060 violations fell under a documented limit. A flood no longer excuses a late reply, nor another home's full disk a `MISCONF`. X80 is new, and X63 now covers a home that was removed.

| limit | what | count |
| --- | --- | --- |
| X14, X21 | a write went with its only disk, or a copy was older than the horizon | 30, 2 |
| X26, X27 | a resend with no token, or a token that a lost disk had forgotten | 106, 45 |
| X31, X32, X34 | a write that was out of reach, or half a transaction at another replica | 26, 2, 251 |
| X80 | two winners, just as a fault began or ended | 7 |
| X63 | a token's retry stayed `UNCERTAIN` | 1,076 |
| X79 | refused in a flood | 8,625 |
| X71 | refused while a home or a link failed | 355 |
| X55 to X57 | refused after a start or a lost disk, or behind a read | 115 |
| X61, X62, X45 | a read or a listing refused behind a backlog or a late link | 351, 5, 60 |
| X53 | a session was closed | 4 |

Of the [reproductions of 0.3.0's bugs](../reproductions.md), 128 of 138 pass. The three on clocks ran on a `quick` build. Nine of the others are those of check-17, and among them `storm_collapses_when_reads_begin_to_wait` had 22% refused from 80 s on.
The tenth is `rejoined_tag_is_refused_while_the_map_changes`: a split tag was not whole 20 s after a transaction. It failed so in both runs beside the other scripts, and passed in all nine by itself. It is not traced.

27 of the 28 scripts of 0.2.0's mended cases pass. In `document_commands_quadratic`, on shared processors, ten times the size took 66 times as long, where 40 is allowed. On idle ones it took 13 times as long, as on `5b2f1610`.

## `STRICT` reads are refused while slots move

With no fault, a few `STRICT` reads of tags that ships hold get `BEHIND`: 1 to 3 in each of three rounds of about 25,000 requests, on `c142ff84`. The links had delays of up to 250 ms, and the map changed about twice a second.
The home says that a backlog may hold a newer value. It is not traced. One cause of [check-17](check-17-the-check-with-queries-and-queues.md) looked the same and is mended, and the trials `moves` and `restarts` now pass.

On `5d9c2961` it was 2 of 41,236 requests. On simulated time with round trips of 240 ms, moves and splits alone refused no read, but with drains 1 of 24 runs did. That depot's reads had waited 42 times for doubts and twice for keys. No fix was tried.

With drains, admissions, holds and releases as well, 2 of 20 seeds refuse a read at 240 ms, and 9 of 20 at 480 ms. Nearly all their waits are for doubts.
`squalls::drains_and_holds_beside_other_changes_over_far_links_refuse_no_strict_read` in `backlogs` is expected to fail, and so is this run:

    tests/promises/check.py --trials none --faults split,move,hold,drain,latency --seconds 70 --gap 0.4 --tail 0 --seed 2002 --pace 0.5

The trial `restarts` failed so in 2 of 4 runs on three processors that a compiler and other clusters shared: 7 and 13 reads of about 40,000, and no value was old. The six that were printed were all `STRICT`.
In one run they began just after a move of their slot and a ship's return, and in the other among many moves. That fits this bug, and was not traced further.

**One cause is fixed.** Each change of a range's links leaves a word missing for a round trip or two, so a run of changes left no moment with none missing. The last words were not late yet, and reads now go by them until they would be.
At 240 ms, 4 of 12 seeds refused a read before, and now 2 of those and 4 of 24. In three of the four, a new home served its own clients before it had ever had all words. In the fourth, a newly linked ship's inventory waited 2.5 s. The trials were not run again.

## Seen once each, on earlier builds

- A home took a lone `MESH ONCE … INCRBY`, and answered its repeats with `UNCERTAIN` once another home was cut off. So it seems to have forwarded a write to a key that it holds. Seed 1002, round 2. It is not traced.
- A depot that restarted behind a congested link forwarded six writes to its own keys, which got `UNCERTAIN`. That fits [start-1](start-1-a-depot-goes-on-forwarding-its-own-keys.md).

## Pops stall after a split inside a tag

**Fixed.** With no fault, `LMOVE`s waited 2.0 to 2.3 s while a border was put between their keys: 27 of 3,628 requests and 32 of 3,146 in two runs.

**Cause.** A write raises the knowledge of only its own range. When the move has joined the tag again, the queue has writes that the other part never gets. The pop took those for a [guess](../causes.md), and the next request waited 2 s for them.

**Wrong guess.** That a guess reaches across a border that stands. It ends at the range, and a first test with a split alone did not fail.

**Fix.** A request with a guess first asks each writer what it has in that range, and waits for no more. Five runs then had no request over 1.5 s, and the slowest of the last four took 0.22 s. The first had one error in 4,264 requests, whose text was not kept. The other four had none in 16,888.
A writer that is out of reach cannot be asked, so its writes are still waited for, once.

**Test.** `split_tags` in `sessions`.
