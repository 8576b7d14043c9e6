# A link is dead only if nothing comes back, and a spare is dialed before then

## Problem

Four demands pull against each other. One message may take minutes on a thin link and must not time out. A paused home
must be noticed within a second. A link that was cut without a word must be in use within 5 s of its return. An idle link
may cost 10 MB a day, which is 115 bytes a second.

## Finding a dead link

| option | verdict |
| --- | --- |
| TCP keepalive and `TCP_USER_TIMEOUT` | A paused process's kernel still acknowledges, and so does a relay or satellite proxy. |
| Ping, and time out without a pong | The ping queues behind the slow message. |
| Both sides send a heartbeat each second | About 130 bytes each with the TCP acknowledgement: 22 MB a day. |
| The receiver reports whenever bytes reach it; one side pings after 4 s of quiet (chosen) | 4.2 to 5.1 MB a day. |

"Bytes reach it" is counted below TLS, since a 16 KB record takes 16 s at 8 kbit/s.

The first version closed a link after 2 s of silence with a request outstanding, and a failover within a second would have
needed 600 ms. Closing turns every forwarded write in flight into `UNCERTAIN` and restarts the sync, which is a high price
for a peer that was only descheduled. So silence has stages:

| silence with bytes unacknowledged | meaning |
| --- | --- |
| 0.75 s + 4 round trips, with a request among them ([or less](outliving-a-home.md)) | stalled: sessions send new work elsewhere, and the link stays |
| 1.5 s + 3 round trips | a spare connection is dialed, and replaces the link only if that is still silent |
| 4 s + 4 round trips | the link ends; between depots [sooner](bugs/found-wcore-4-a-reset-on-long-links-gives-two-winners.md) |

## Coming back

We expected that ending the link at the last stage and dialing again would meet the 5 s. On real packets
(`scripts/lossy_link.py`, 1% loss) it did on short links, and missed on long ones. A cut that ends just after one of
TCP's retries waits for the next, which has backed off, or for our timeout and then three round trips of handshake.

| link | worst of 15 cuts, with no spare | worst of 10 cuts, with a spare |
| --- | --- | --- |
| 2 Mbit/s, 600 ms | 5.4 s | 4.2 s |
| 400 kbit/s, 800 ms | 7.4 s | 4.5 s |

A shorter timeout would have done as well on paper, but ends good links when one packet is lost twice. The spare costs
nothing in that case: the old connection is heard again, and the dial is dropped.

Dials overlap for the same reason. An attempt that went into the cut hangs, and looks just like a good one on a slow
link, so a new one starts about every second while the older ones go on. Only the one that sends its hello replaces
anything.

## Dark or merely unused

At first a link that nobody needed simply fell silent and closed. The status page could then not tell that from a ship
going dark. A side that stops wanting a link now says so.

## Silent, but repairing

In merges at 600 ms with 1% loss, about one link in thirty was given up in mid-merge, which cost its cell 5 s and so set the
time for all. A trace showed "the peer does not answer": after a burst of losses TCP delivered nothing in order for over 4 s,
and the spare won. Longer timeouts would have slowed every real return. The kernel knows better, so before doubting a
distant link the cell asks it whether packets still come, and whether they carry data or report a gap. Bare acknowledgements
do not count, since a paused process's kernel sends those. No link was lost in the next runs.

On the 800 ms link a cut of 6 s took 5.2 s to recover from, because the link timed out while its spare was in mid-handshake, and
the spare was dropped with it. The dial now outlives the link.

## A repair that looked like darkness

Behind an 11-minute backlog at 400 kbit/s and 800 ms with 1% loss, two of three runs had 11 and 16 default reads that lacked a write, minutes after the return.
A link counts as down for readers after 4 s without a byte, and that was judged by the stream. The link's own timeout already knew that a repair is no silence,
but did not tell readers. A lossy connection that has been quiet for a second now asks the kernel each second whether segments have come. The cause was
inferred, not traced.

## A stop took a dropped link for a finished handover

A depot that stops waits until no linked home lacks its writes. That is also true once the link has ended, so one drop ended the handover with no warning. It now remembers what a link was to carry, and waits 3 s for another.
A test met this by chance. Its relay had begun a read of 64 KiB before the line was slowed to 20 kB/s, and delivered that whole after over 3 s of silence. The relay now looks at the line only when bytes have come.
