# A longer life keeps the old data

This is how it was up to 0.3.0. [the-rule-for-deadlines.md](the-rule-for-deadlines.md) has what changed since.

## Problem

`SET k 100 EX 6`, then `PERSIST` ‖ `INCRBY 10` and an `INCR` after the 6 s gave 1, with no conflict. The first write to an expired key
deleted what had ended, and a removal beats any life. Every sliding deadline that is shorter than a blackout met this.

## Options

Only the last was built. The others were reasoned through.

| option | fault |
| --- | --- |
| Copy the ended data to an attic, and read it back if a longer life turns up | The copy has new dots. `PERSIST`, `SREM m` ‖ the copy brings `m` back. It also sends the key over the link again. |
| A generation in every unit's name | Each index, and every read of a revived key, has to merge generations. |
| Leave the data, with one record and one run for each life | Exact, but a limit with 1 s windows gains 259,200 of each while a ship is dark for 72 hours, and run slots have 16 bits. |
| Leave the data, under one record that takes in the one before (chosen) | A longer life revives all that its setter had not seen end, or nothing. |

The record is a *lapse*. It needs no compaction: each deadline has seen the whole key, so its dots are a prefix for each actor, and
the union of the lives stays a few stretches. Starting anew touches no member.

## Which lives overrule a lapse

"Concurrent and longer" is too wide. Two dark rate limiters on one key have concurrent lives all the time, and each would revive an
hour of the other's windows. A life overrules only if it lasts until the new start, and its setter either saw some of the hidden writes
as live, or began it before they ended. The first test is needed for a `PERSIST` from a cell that never heard of the deadline, and
the second for a key that two cells made apart. The reverse case came out of writing the limiter test: a life that had ended before a
concurrent new start must not share in the next life. The reader's clock bounds "the new start", or a cell that is ten years ahead
would end every concurrent life.

## Counters

A run goes on across lives, with a *notch* for its total at the end of each. Merging old runs instead would break the cuts of concurrent
deletions. A run keeps its first three notches and its last, and a deadline rewrites the notch it needs once a run has two. Rewriting on
every `EXPIRE` was simpler, but costs a write for each field of a hash of counters.

## The price

Until the keeper has deleted the hidden data, reads see a filtered copy of the key, which follows each write. `INCR` and `EXPIRE NX` on
1,000 keys that had started anew six times took 29 µs of processor time each, against 6 µs on keys that had not (a quick build, on a
loaded machine). A busy rate limit is nearly always in that state. Reading numbers through the filter, with no copy, is the next thing to try.

## What random histories found

One cell runs `PERSIST` in the dark while two others add, slide and expire. The key must end with all that the first had not seen end.

| failure | how often | cause |
| --- | --- | --- |
| an ended increment came back | by seed 72 | A later `EXPIRE` overwrote the mark that was the only note of where the run had ended. Such marks now become notches. |
| writes lost, and with them a whole run | 1,209 of 40,000 | A third cell's write under a later life ended at its own time, since the `PERSIST` was in another line. |
| the same | 2 of 10,000 | The first fix went by the lapse before the claim, and missed a line of the same generation. A claim now carries the time its line began, and any older live deadline takes it in. |

40,000 histories then passed. The test of rounds found an old fault: the note that `SET` leaves claimed to have seen all of its actor's
future, and so spared writes under later deadlines.

## Growth

| fault | cause | change |
| --- | --- | --- |
| 30,000 expiring keys a second piled up | A survey at 10,000 units a second had to finish before anything was deleted. | It stops at the first expired key. A deletion pays for four units without a pause, and the deleting walk is the next survey. Of 3 million keys written in 100 s, 19% were still stored, and none of the first 20 s. |
| `SET`, `EXPIRE` added 38 B each time | Each `SET` left a note of the line that it ended. | The next deadline goes on with that line, and takes the note in. Notes of timed lives cannot be merged so: see [expiry.md](expiry.md). |
| `DEL` took 2.8 s after 500,000 deleted counters | Clearing a key writes all stubs and cuts again. | A key that is mostly such remains keeps the names of its other units in memory, and removes just those: 1 ms. One stub for the whole key would not have helped with cuts. An index entry for each member would cost every large hash. |
| A dark cell pinned every expired key | Deleting needed a report from each replica. | Below. |

A cell can lengthen only the life of a key that it has. Times cannot show that: members and increments carry none, and the keeper's
own knowledge lags what other homes have sent. So each replica keeps its knowledge as of the end of each link, and reports the join of
those for the replicas that it is not linked to. A key with no dot in any report is deleted once all linked replicas have answered.
Relays need no special case, because a key that reached one dark cell is pinned for that cell, whose own report later names the next.

`SET … EX` leaves no version of the old value, so its deadline keeps one old dot. The first version deleted every key with no old dot, and
was wrong: a plain `SET` over a key with no deadline leaves no trace, nor does a set whose members have all been replaced. With a later
`EXPIRE` such a key looked new, and a dark cell's `PERSIST` came too late. A mark of birth would cost every key, so now only keys that can show their age go:
strings made by `SET … EX`, and keys of increments alone. The lowest bit of an assignment's time could say "replaced one" for nothing, and
would free strings and documents. It was not built.

A round's roll call stands for as long as a cell is dark, and the map has room for one. So the keeper repeats it with a new dot, and an
answer to any of its dots serves the round. A counter in the map would have changed the map's stored format.

## A dark cell's key of the same name

The core makes `k` with `SET … EX` while a ship is dark, and the ship makes its own `k` with a longer life. If they meet before the
keeper's pass, the longer life keeps both cells' data. If they meet later, only the ship's is left. We looked at closing that, and did not.

The core cannot know which names a dark ship uses. To be exact it would keep every expired key of every range that a dark ship holds, whole, and
that is the 5 MB for 1,000 keys that this design removed. Keeping only counters' totals does not help, since such a key is little else. The other way
to one result, that a life never keeps what its setter had not seen, would break `EXPIRE` ‖ `EXPIRE` for two cells that start one counter a second
apart. So the bound stands: a dark cell pins what it may have received.
