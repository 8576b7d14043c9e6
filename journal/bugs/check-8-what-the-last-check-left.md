# check-8: what the check of the promises left open

**Open. Found by** the check of the promises on `9572311`: 23 trials, and 57 rounds with 7.95 million requests, on an overloaded machine. The trials passed. The rounds had 186 violations with no excuse,
and none was a lost write, a double count or a crash.

| count | what | cause |
| --- | --- | --- |
| 152 | `STRICT` reads got `BEHIND` during moves | The fix of [tsync-2](tsync-2-strict-at-the-second-home.md), since narrowed. |
| 3 | A ship that was restarted during a backlog, with flapping links and moves, peaked at 4,326 MiB with `--memory 256MiB` | Fixed: [check-8a](check-8a-a-restarted-cell-takes-gigabytes.md). |
| 7 | After rolling restarts during a long backlog, a depot gave `BEHIND` for over 10 s to requests that it forwarded | Probably [check-8b](check-8b-moves-keep-a-lost-write-in-reach.md), which has a test. Seed 106353, round 12. |
| 3 | A cluster client's write was missing after its leader died | Probably sessions-13, though it was answered in 0.33 s. |
| 3 | A drain took over 150 s, and two listings were refused in moves | Known issues. |
| 12 | Answered writes were missing for a while | The judge's own, [as shown below](#the-missing-writes). |
| 6 | Refusals around a restart that took 21 s | Perhaps the overload. |

## The missing writes

The records were not kept. Their note says that only a wiped depot and a dark ship seem to have had the writes, so that case was built: a home is cut off from the other depots for 3 s, the ships go dark, and the home is wiped.
Three such rounds on 0.5.1 had 39 violations with no excuse, over 11 writes. The wiped depot had answered each while it was cut off. Of the nine that add a mark, no depot showed any until the ships were back,
a dark ship showed eight, and all nine were in the final values. No read that began after the ships' return lacked one.

The contract allows that: another connection's write may be missing while the only cell that has it is out of reach. The judge reckoned with other homes there, and not with field cells. It now counts a field cell
that was linked to the lost disk between the write and the loss. `selftest.py` has that case, and two just outside it.
