# What separate machines showed that the relay did not

## A lossy ship link

Through the relay, 2 Mbit/s and 600 ms merged at about 1.3 times the floor. On separate machines, with 1% loss, an MTU of
1,500 and about 100 ms of queue, the same drill (6 field cells, 130 MB, floor 44 s) took 1.9 times.

| build | merge time |
| --- | --- |
| as it was | 86.9 s, 76.5 s |
| ranges that more cells hold go first | 83.5 s |
| the same, with no window above TCP | 62.5 s |
| the window only behind a relay, and one link's upload yielding to a more urgent one's (chosen) | 63.7 s |

The first guess was the order of the backlog, because each cell's download sat nearly idle for 30 s while it uploaded. A
better order changed nothing that could be measured. The socket statistics showed 20 to 45% of bytes retransmitted: BBR
overruns a short queue, more so with two connections on one line. The download's progress reports travel in the upload's
stream, so they stalled with it, and the window stopped a direction that had lost nothing. See `link-pacing.md`.

One plain BBR connection with bulk both ways carried about 200 kB/s of the 250 on this link, which alone is 1.25 times the
floor. Three round trips to connect, slow start on the way up and again on the way down, and the wait for the first
uploads add about 10 s. `steering-bbr.md` and `compression.md` say how it later got further.

## A fast link with a large backlog

At 14 Mbit/s the merge took 1.18 times the floor, and at 50 Mbit/s with 2.4 GB it took 3.2 times. Each swept chunk forced a
write-back at its receiver while holding one of two turns. Small backlogs never showed it.

## Forty core cells

At 12,500 requests a second for each cell, a cell used two cores, 60% of it in the threads that run links, and its machine
switched context 170,000 times a second. A link closed a window every 4 ms, and each window costs both ends several
wake-ups and a sync however little it holds. With three core cells that is nothing; with 39 links it is more messages than
requests.

| least time between windows | p99 at 500,000 requests a second in all, on four of the cells |
| --- | --- |
| 4 ms | 61, 97, 117, 135 ms |
| 50 ms (chosen: 1.25 ms for each core cell) | 37, 42, 49, 65 ms |

That is one run each, and the count of context switches did not fall, so most wake-ups are elsewhere: with 39 homes to
choose from, nearly every forwarded request travels in a packet of its own. A write after a quiet spell still leaves at
once, and `WAIT` closes windows early.

## Sixty cells

With six cells, the mean link decides. With sixty, the worst does: a lost handshake packet, a link given up during a repair, or a
home with more than its share of cells. At 2 Mbit/s most cells ended after 48 to 54 s, and the merge after 59.7. Thirty core cells
gave the same time as twelve, so homes were not the limit there. At 14 Mbit/s they were: 47.6 s with twelve, and about 40.5 with thirty.

At 50 Mbit/s the merge took 73.8 s against a floor of 30.4. `slowest-of-sixty.md` says what a trace of these cases found.

Dialling more often would save half a second, and cost tens of megabytes a day on a billed line whose core is down. It was not built.

One run failed its oracle, on one edge of 8.7 million copies of keys. `MESH CONFLICTS` had the expected value, so nothing was lost, and the
winner's machine had the fastest of twenty clocks and the loser's the slowest, 110 ms apart. The oracle allowed 50 ms. It now allows those
50 ms around each cell's measured offset; a wider slack would have weakened every run.
