# A link reads history even while it waits for a processor

## Problem

On a machine short of CPU, a cell that was restored or restarted under load sometimes did not say `caught_up` for 60 s.

The first guesses were a move that never ended, hop counts that grew with moves, and the 16 kB that a calm link may report. A log of
every `MESH STATUS` in a failing run ruled them out. The last move had ended after 23 s, and hops stayed at 0 or 1. But one
peer announced overdue writes for the whole minute, and reported a backlog of about 100 bytes that never ended: a sweep with
nearly nothing to send. `caught_up` was right to stay false.

A log of the senders showed how that comes about. In two runs, history ran out under a tail 2,655 times.

| during backlogs, with `--memory 64MiB` on 4 shared cores | median of each half minute |
| --- | --- |
| time that history reaches back | 0.3 to 3.8 s |
| time that a scan takes at nice 4, over its CPU time | 9 to 39 |

A sender read history only between its polls. A poll waits for one of two turns, then for a scan, then for packing. Once that took
longer than history lasted, the link lost every span that it followed and swept them all again, which kept the turns taken and
the processors busy. The senders of a failing run itself were not logged, since only one run in five failed.

## Options

| option | verdict |
| --- | --- |
| Call a small backlog caught up | Wrong: that peer's writes were more than 4 s late. |
| Pin history for slow links | Records carry whole vectors and repeat hot keys, so they need far more memory than the window that they coalesce into. |
| Scan at full priority after a loss | Storms lose history all the time, and clients would wait behind them. |
| Read history every 25 ms during each wait (chosen) | It is work that the link would do anyway, within its share of memory. |

The chunk that is being scanned is not yet followed, so it can still be lost. That costs one chunk, not the link.

## The judge was wrong too

`caught_up` under steady writes compared both ends with what they knew at the first look of a run, for as long as the run lasted.
So it stayed true on a link that had stalled, ignored a span that joined between two looks, and stayed false for ever if one had
left. The goal now moves with time and with the spans.

## The same symptom again, with two other causes

In 2 of 11 runs of the fault suite, a restored depot had not caught up after 60 s, and on saturated machines a drain did not end. The guesses were the new
throttle, and the cost of keeping transactions whole between depots. Profiles with and without the latter were the same. So a build logged each reason for
which a link begins a sweep, and each rejection. On five cores it failed at the first try, and showed two things.

- **Frames were rejected for 50 s over spans that the sender had long stopped.** So the receiver was that far behind. It merged one batch for each turn, and
  a starved cell's turns came more slowly than its peer's windows. Credit counts bytes, and thousands of small windows fit in it. A turn now merges batches
  up to a quarter of the largest one's weight, and a sender whose peer has over 32 waiting closes its windows every 200 ms.
- **History ran out under links that had nothing queued, with 12 records left in it.** At `--memory 64MiB` it held half a megabyte, and one merged batch can weigh twice that.
  Each such batch made every link sweep, and their chunks did the same to the peers. History now holds at least 3 MiB.

With both changes the same run never lost its place in history. They were not measured apart on real cells.

## Samples of a tag that every ship writes

At the full size, ships that trailed the stock tag fell into sweeps, and sampling those took 7 to 14% of each of its homes. A sample there reads rows of 240 parts, and marks of 240 writers for each. A link now rests a thousand times as long as
its last sample took, and longer in a cell that is short of processors, up to two minutes. Its backlog's size is that much older. Another 2 to 5% went on walking all of history for such a ship, so the oldest records are looked at first.
