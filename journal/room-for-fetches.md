# Frames leave room while a read waits

## Problem

The first runs of first reads on lines that lose packets were far worse than those over a relay. At 2 Mbit/s and 600 ms, 39% of a depot's
reads that waited got `BEHIND`, though fetches had a connection of their own and took only a fifth of the line.

`ss -ti` showed that connection sending 9% of its bytes again, on a line that loses 1%. The frames' connection is capped a little above the
line's rate, so that it notices a faster line. The line's queue is then always full, and drops what the second connection adds.

## Options

The method is in [the figures](figures-before-0.6.0.md#reads-behind-a-long-backlog). These are the depot's, at 2 Mbit/s, from one or two
runs each. The aim is a p90 of 1.3 s, and a read is refused at 2.6 s.

| while a read waits for a fetch | p90 | refused, of 213 | line used |
| --- | --- | --- | --- |
| nothing changes | 2.6 s | 82 | 100% |
| both connections capped together at the best rate, with a try for more after each restart (`alternatives/room-for-fetches-with-probes.patch`) | 2.6 s | 44 | 98% |
| the same at 0.95 of it | 2.6 s | 64 | 99% |
| the best rate held still, and the cap at 1.0 of it or more while no queue shows (chosen) | 1.5, 1.9 s | 6, 10 | 92, 94% |
| the same from 0.96, on a machine that was short of CPU | 1.4, 1.6 s | 2, 20 | 87, 86% |
| the same from 0.9 | 1.3, 1.2 s | 0, 0 | 82, 85% |

At 14 Mbit/s the p90 fell from 384 to 179 ms, for one point of the line. The tries for more seem to have failed because the second connection's
bursts passed for a line that had grown, which lifted the cap.

Merge time comes before latency, so the choice is the cheapest setting that ends most refusals. It costs nothing in the first 54 s of a return, when no default read waits.

## Keys that are being read

At 400 kbit/s a camp's hot key took up to 37 s to be right. Background answers went by bytes for each read, and a hundred tiny answers a second
for unchanged keys filled their share of the link. Keys that are read twice now go first, and it takes 9 to 11 s.
