# Keep the kernel's BBR, but restart it and cap it

## Problem

At 2 Mbit/s, 600 ms and 1% loss, a merge took 1.4 to 1.7 times the floor with 1.06 times its bytes. Until then every trial
on real packets had needed separate machines. `scripts/lossy_drill.py` made it a 90-second run on one, and the drill's new
`link_progress` showed each link at about 83% in mid-merge, with gaps of 2 to 4 s.

Two plain TCP sockets on the same line, with a queue of 100 ms, showed that this was not ours. The most that payload can be
is 95.5% one way, and about 93% with data both ways.

| plain sockets, two or three runs of 45 s | payload after the first 8 s | sent again |
| --- | --- | --- |
| BBR, one way or both | 81 to 84% | 3 to 9% |
| two or three connections | 86 to 87% | 10 to 18% |
| a receive buffer of 4 MB | 78 to 85% | 6 to 7% |
| pacing capped at 1.1 times the line | 86% | 1 to 2% |
| BBR restarted every 9 s, both ways | 90 to 93% | 15 to 16% |
| restarted and capped at 1.1, both ways | 92% | 3 to 4% |
| the same, one way | 95% | 2 to 3% |

The first guess was the receive window, since the measured rate sat at 64 KB a round trip. A large buffer changed nothing.
The real loss is BBR's pause to measure the round trip, which takes about one second in ten on this link. No socket option
turns it off, but setting another algorithm and then BBR again starts the ten seconds anew.

## Options

| option | verdict |
| --- | --- |
| QUIC with our own congestion control | Not built. Relays and satellite proxies carry TCP, so it would be a second transport beside the first. |
| A second connection for bulk | More connections bought 4 points, and doubled the retransmissions. |
| Restart, capped for six round trips (`alternatives/bbr-capped-only-at-restarts.rs`) | As fast as the next, but BBR's own estimate later ran 50% over the line, with 560 packets in flight where 100 fill it. |
| Restart, capped whenever the rate stands still (chosen) | See below. |

`scripts/lossy_link.py --cases bulk --seconds 70`, as payload and a request's p99 beside it:

| link | plain BBR | capped at restarts | chosen |
| --- | --- | --- | --- |
| 2 Mbit/s, queue 100 ms | 86, 87%; 2.5, 3.3 s | 94, 97%; 2.2, 3.5 s | 96, 96%; 2.3, 2.3 s |
| 2 Mbit/s, queue 1.2 s | 87, 88%; 3.5, 3.3 s | 97, 98%; 3.9, 3.7 s | 94, 96%; 2.9, 3.5 s |
| 14 Mbit/s, queue 100 ms | 93%; 471 ms | 95%; 342 ms | 95%; 311 ms |

Shares over 95.5% come from a repair that was pending when the count began.

The cap first came from BBR's estimate, which bunched acknowledgements inflate. It now comes from the segments that the
kernel counts as delivered, in or out of order.

Capping only while the round trip shows a queue spares a new link a false
plateau. Over four runs each, uploads gained half a second in their first ten and downloads nothing: merges took 60.7 to 62.3 s
against 59.2 to 64.4 s, two at a time on 8 cores. It would never cap behind a very short queue, so it was left out at first.

A later change cut the unsent bytes in the kernel to 8 KiB, so that fetches would wait less. Requests beside bulk then took 2.7 s
instead of 1.2. The kernel ran dry between two writes, BBR marked its samples as limited by the application, and so it never left
its start, with a window of three round trips. At least 16 KiB now wait there.

## The slowest of many lines

A merge ends with its slowest line, and a trace showed one upload at a fifth of its line for 8 s. A packet lost in slow start had made one period
no better than the last. The cap then hid all further growth from BBR. Four runs of a drill could not show so rare a case, which is why capping only behind a queue had seemed
to gain nothing. So 20 to 40 single links ran side by side for each rule, at 2 Mbit/s and 600 ms with 1% loss and a queue of 100 ms. The figure is the seconds
that a link had fallen behind its line's full rate after 31 s, of which headers and losses alone cost 1.4.

| cap a rate that stands still | mean | the three worst |
| --- | --- | --- |
| always, 20 links and then 40 | 4.8; 4.8 | 6.3, 6.3, 7.7; 7.1, 7.7, 9.2 |
| only behind a queue or under heavy loss (chosen) | 4.2; 4.6 | 4.5, 4.5, 4.7; 5.7, 5.9, 6.4 |
| the same, and lift it when both are gone | 4.5 | 4.9, 5.5, 5.8; requests beside the bulk took a sixth longer |
| not in a connection's first six periods | 4.4 | 4.9, 5.0, 5.4 |

Heavy loss stands in for the queue where that is very short. At 14 Mbit/s (12 links each) and 400 kbit/s (30 each) the first two rules did not differ.

## The price

A flow that never pauses does not let the queue drain for other BBR flows on its line, so they may overestimate their round
trip. Each restart ends with BBR's own drain, and the cap keeps the queue from growing fast. It was not measured beside
other people's traffic.
