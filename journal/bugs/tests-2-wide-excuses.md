# tests-2: the promise check's excuses hid real violations

**Found by** tracing the records that the check in `tests/promises/` had kept; it is on the list of known bugs of 0.3.0.

**How it showed.** Rounds passed that had lost a dark depot's increments (traced-R1), or had refused one tag for 104 s (traced-R3).

**Cause.** An excuse was granted on a loose sign, such as any lost disk in the round, where the exception that it cites needs one cell at one time.
Some refusals were not judged at all, and 26 of the 58 [promises](../promise-list.md) had no check.

## The excuses now

`selftest.py` doctors a sound record for each promise that is judged. For most excuses it has the exception's own case, and one just outside it
that must get no excuse. It also fails if a promise is neither judged nor tried.

| exception | granted only if |
| --- | --- |
| X14 | The lost disk may have had the write first, no other home surely had it by then, and it did not survive. It never excuses a token's second reply, nor one bad bit in the log. |
| X18 | The transaction may be lost, and its cell restarted, had a backlog or was damaged, or its keys were in different slots. |
| X21 | That cell's copy or retirement is older than the horizon, and `MESH CONFLICTS` lists the amount or the number was deleted since. |
| X26 | The client's own cell was down, or may have lost a home, during the request. |
| X27, X30 | The token's own cell lost its disk between the tries; or a cluster client's tries went to different cells. |
| X31 | A cell that may have run the write is out of reach, or lost it with its disk while another replica that may have got it is; and no home in reach surely has it. A home with a lost disk counts again once it has refilled. |
| X32 | The same, and no second home may have confirmed the write in time, or two homes are out of reach. |
| X37 | The restored cell may have answered, and reached no home. |
| X38 | The snapshot had been linked for under 2 s since it was made, and another replica was out of its reach. |
| X38, for `WAIT` | Between the write and `WAIT`, the cell that answered or one that may have run the write started on such a snapshot. |
| X42 | A snapshot started alone, or lacked only unsent takes. |
| X45 | A refused listing: a link among its cell and the tag's homes had trouble in the last 16 s, or one of them is refilling. Or a default one gets `BEHIND` when a holder of the tag has been back with a backlog for 53 s, as 0.8.0 promises. In turn, one that is answered must have every key that is due (P16). |
| X53 | A cell that it may forward to, or read ahead from, went out of its reach. |
| X54 to X56 | The cell has just started, or has not said `caught_up` since it lost its disk. |
| X57, X59, X65 | An earlier read of the pipeline waited for over 1 s; the cell had just forwarded the key; data of a split tag is moving. |
| X60 to X63, X71 | The trouble is among the asked cell and the key's replicas, and at most 12 to 30 s old. A dark cell has no excuse for a refused read. A failed disk excuses `UNCERTAIN` for a held key only in its first 4 s, and never a closed connection. |
| X71, too | A forwarded request is refused behind a forwarded write of its pipeline, which waited all 2.6 s for a home in trouble. |
| X71, if one home is down | A write was sent within 4 s of that, or the key was written just then, so that the home may alone have it. No other read is excused. |
| X71, if one home's disk is slow | It has been so for under 10 s. |
| X63, too | An earlier try that was not refused met that trouble, or may be lost with a disk; or the reply is `UNCERTAIN`, and a home that may have run it is stopped or was removed. |
| X60, too | A full disk excuses `MISCONF` only at its own cell, at a cluster port, or beside other trouble. |
| X80 | One of the two wins came within 4 s of a fault's start or end. |
| X66 | The asked cell's own disk is slow. |
| X79 | The reply is `OVERLOAD` or `BEHIND`, and the asked cell or a home was flooded in the last 5 s. |
| X9, X11, X12 | The machine had no CPU to spare during that request. These still fail the run. |

A restart by the runbook excuses nothing but X63: all cells had caught up, and no other trouble came within 4 s of it.

X1 to X8, X13, X20, X28, X39, X41 and X44 are never granted. A total of stock that differs by writes that were lost with a disk falls under X14.

A second reading against the traced list left three gaps, which are closed: a refused listing was not judged, X18 followed from any split in the round,
and P40 neither counted the homes nor compared the depots' maps. It also found a false alarm: X31 was denied if any depot was in reach, though that
was no home of the key.

That reading made two excuses too wide, as a third showed with doctored records. X31 left out every home that had ever lost a disk, and X14 was
granted for a token's second reply, which it does not cover. Both are narrowed again, and those records are in `selftest.py`.

A record does not say which home ran a forwarded request. So X14, X31, X53 and X71 are granted whenever they *may* apply, and are still wider
than their exceptions. Refusals of stock commands, and of redis-py's requests, are not judged.

## False alarms

- The relay chose a piece's size before it waited for data. So the first piece after a cap began could hold the line for 16 s, and the cells
  rightly closed links that the judge took for slow. It now cuts the piece afterwards. At 4 kB/s and 14 streams the longest silence fell from 17 s to 0.35 s, at the same rate.
- A consumer ended on a listing that had begun before the replicas agreed. It now ends on one that began after.
- A reply counted as late when the checker's own process had stood still. A late reply is now dated by when the socket last received data.
- Each addition to an array or a document's number began with `JSON.SET … NX`, and was judged as a plain write. Since 0.8.0 that command decides, so a failed leader looked like a refusal of a held key.
  Half of those additions now go without it, and stay under P9. The others are judged as `GETDEL` is.
- The trial `vitals` filled a disk once, and the store then freed 21 MB, so the cell was rightly `writable`. It now keeps the disk full.
- Chosen trials ran by the alphabet, and `retiring` then met a tag that another had split among all depots. They now keep their order.

## What covers each promise

| promises | by |
| --- | --- |
| P1 to P25, P29, P30, P32, P33, P38 to P40, P51, P58, P59, P64 | the judges, in every round |
| P1, P7, P20 with much data | the trials `bulk-return` and `bulk-move`, which kill cells in mid-stream, and `convoy`. That missed [merges-17](merges-17-a-payload-is-adopted-before-it-is-stored.md) in two runs of two. |
| P1, P6 with commands of every type | `mirrored`, and `runbooks`, which also tries P15, P42, P44, P46 and P47 by destroying disks. Neither excuses anything. With the operator's wait taken out, `runbooks`' load reported the lost writes. |
| P3, P5, P7 with many writers | `scramble` and `throng` |
| P26, P28, P31 | the trials `hang-up`, `parts` and `shares` |
| P27 | `replies`: 2,500 replies that were recorded from Valkey, at a home and forwarded. It has no JSON commands. |
| P34 to P37 | `deadlines`, `copied-ends`, `documents` and `sums` |
| P41 to P44, P52 | `minority`, `lasting-map`, `retiring`, `lost-disk`, `lost-backlog` and `darkness` |
| P45, P50 | `horizon` and `metadata`, and the rounds with a horizon of 3 s |
| P46 to P48 | `lost-disk`, `nightly`, `courier` and `transfer` |
| P49 | `damage`, and the rounds with full, failed and damaged disks. Loss of power is left to `power_loss::` among the tests on real cells. |
| P53 | `crowd`: sixty cells return at once with one hot counter. Peak load and 280 cells need [`cellmesh storm`](../../docs/storm.md). |
| P54, P55 | `users` and `stolen`. They try neither HTTP nor a forged map. |
| P56 | `releases`: the folder of each release. Backups and courier files are left to `releases_in_the_dark::`. |
| P57 | `clocks`, which shifts the wall clock with a preloaded library |
| P59 | `whole` and `whole-or-lost` too, which also have deadlines and replaced values. |
| P60 to P68 | `lost-payloads`, `flushing`, `undelete`, `own-writes`, `overload`, `relays`, `emptying`, `roster` and `revoking` |
| P70, P71 | `queues`, `trims` and `late-trims`. What a trim spares is checked only with a long horizon, as with `--seed 5`. |
| P72 | `queries` and `strict-queries`. They do not try rights. |
| P73 | `deciding`, `absent-leaders`, `failing-leaders` |
| P74 | `messages` |
| P75 | `scripts` |
| P130 | `lost-decisions` for decisions, and the rounds' assignments for plain writes, under P4 |
| P149 to P152 | `sent` and `finals` |
| P153, P154 | `lost-pops` and `appends`. Both fail on 0.7.0. |

**Cost.** None to the cells.
