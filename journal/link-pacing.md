# Bulk data is paced from end to end, not only by TCP

## Problem

Requests share one connection with frames, and must not queue behind them. Lanes let a request overtake whatever is still
in our process, but nothing that is in the kernel, or in a relay or satellite proxy. `TCP_NOTSENT_LOWAT` bounds only the
first; a relay that takes 4 MB holds 80 s of a 400 kbit/s link.

A second connection for bulk would avoid head-of-line blocking, but costs a second set of pings, a second handshake at
each return, and an answer to "which of the two is the link?". Instead the receiver's progress reports, which liveness
needs anyway, drive a window for the bulk lane.

## What went wrong

**The window fed itself.** It was 2.5 × rate × the least round trip of the last two minutes. Under steady load every
sample includes the queue that the window causes, so once the old minimum aged out the estimate rose, and the window with
it. A unit test against an endless buffer reached a queue of 81 s within ten simulated minutes. Now the estimate may rise
only after the link was drained: once a minute, or after 3 s of samples too long to explain.

**One size did not fit.** 2.5 round trips queued up to 2.2 s on a clean 800 ms link. A lossy link does need a wide window,
because the receiver reads nothing while TCP repairs a loss. Repairs show as acknowledgements that cover a lot at once, so
the window is 1.5 round trips plus two such bursts.

**A fixed `TCP_NOTSENT_LOWAT` was too much for a thin link.** 32 KB and a batch of 48 KB are 1.6 s at 400 kbit/s. The limit
and the batch now follow the measured rate. The kernel checks the limit only when it starts a new buffer, so on a thin link
the socket is asked whether it is writable before each write.

Median time of a request beside bulk, at 1% loss, from `scripts/lossy_link.py`:

| link | fixed limit, three runs | limit follows the rate, two runs | payload, both |
| --- | --- | --- | --- |
| 400 kbit/s, 800 ms | 2.8 to 3.2 s | 1.6 to 1.9 s | 84 to 86% of the cap |
| 2 Mbit/s, 600 ms | 1.3 to 1.5 s | 1.4 s | 87% |
| 14 Mbit/s, 70 ms | 153 to 219 ms | 222 ms | 93% |

It helped only the thinnest link. What remains on the others is the bottleneck's own queue and waiting for repairs, which
one TCP connection cannot avoid.

## Only behind a relay

The runs above send bulk one way. With bulk both ways on a lossy link, the progress reports wait in the other direction's
stream while that repairs a loss, and the window held up a direction that had lost nothing. Where TCP runs all the way to
the peer it already keeps the queue short, so the window now applies only if TCP's own round trip is less than half of
ours. On the one-way runs that changed nothing for the worse: the median at 2 Mbit/s fell from 1.4 to 1.2 s.

## The way back has a queue too

Behind the relay, a returning cell's download ran at 40 to 70% for as long as its upload lasted. The download's
acknowledgements waited in the upload's queue, the window was sized for the bare round trip, and so the measured rate and the
window shrank together. A round trip cannot say which direction queued. Acknowledgements now carry the receiver's clock,
whose offset cancels against the least delay seen, and the window has room for the queue on the way back.

| the drill at 14 Mbit/s, download in seconds 2 to 8 | share of the line |
| --- | --- |
| before | 59 to 74% |
| after | 89 to 99% |

Knowing its own queue, the window can also grow fast until there is one, and then stay small.

| window after the start | full after, at 600 ms | field reads' p99 at 14 Mbit/s |
| --- | --- | --- |
| 1.25 round trips, but 2.5 at any sample with no queue | 4 s | 1.0 s |
| 1.1, from the first queue on | 9 s, since a growing window makes queues itself | 0.77 s |
| 1.2, once a queue has lasted a round trip (chosen) | 4 s | 0.81 s |

Two measurements had been wrong all along. The rate was 2.6 times the line's on lossy links, because a repair releases several
round trips of data at once; it is now bounded by the rate of sending. And a relay passed for an end-to-end link whenever
delayed acknowledgements raised TCP's smoothed round trip, so no window applied; the least round trip decides now.

## A rate as well as a window

In the drill at 14 Mbit/s and 50 ms, a home's fetch from a field cell took 400 ms. The cells took a few of those, and the rest was
the relay's queue. Each of a field cell's links had once had the line to itself, and kept a window for all of it.

A model of one such line with up to six links, in both directions, compared the options on a backlog of 30 s:

| option | merge | queue at the median |
| --- | --- | --- |
| the window alone | 33 to 53 s | 0.6 to 2.8 s |
| a window that shrinks with the one-way delay | 33 to 40 s, since acknowledgements bunch and each bunch lets a burst go | 27 to 47 ms |
| the window, and a rate that follows the one-way delay | 30 to 32 s | 15 to 47 ms |

The model exaggerates the window's queue, and at first hid the rate's weakness: any delay that is taken for a queue slows the link.

| at 2 Mbit/s and 600 ms | merge, against the window alone | field reads' p99 |
| --- | --- | --- |
| aiming at 34 ms, on a quiet machine, three runs each | 40.3 to 44.3 s, against 36.8 to 39.0 | 1.9 to 2.8 s, against 2.9 to 4.8 |
| the same, with five runnable threads for each core, one run | 55.6 s, against 40.1 | over 9 s for both |

A piece's own time on the line, 20 ms, had counted as queue, and so had a busy relay's jitter. With both taken out the overloaded
machine kept the line 99% full, and the queue is longer. A sender that wakes late falls back on the window for 2 s.

At 14 Mbit/s the first tuning gave a p99 of 0.48 to 0.68 s against 0.82 to 0.93, in the same quiet runs. The last tuning was timed only
on a busy machine, where it gave no gain: one stall of a round trip passes for a repair, and turns the rate off for 10 to 20 s.
Telling the two apart is the next thing to try.

The window alone stays. Merge time comes before a fetch's wait, and the one tuning with a measured gain in the second lost a
tenth of the first. The rate is `alternatives/rate-by-one-way-delay.patch`.

## A window that other lanes kept shut

Forwarded requests are not paced, but count against the window. Behind a relay, enough of them kept it shut, and frames and fetches got no byte
for over 16 s. The rule that gave an overtaken lane a turn applied only while the window was open. It now applies always, and the turn is a whole
piece, so merging gets a fifth of such a link.
