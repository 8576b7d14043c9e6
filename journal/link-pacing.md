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
