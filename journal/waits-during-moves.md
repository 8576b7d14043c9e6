# While a slot moves, reads waited for fetches and not for routes

## Problem

With two moves a second, ten core cells had a p99 of 34 to 37 ms, against 4 to 5 ms when calm. The guess was the router's barrier: a
route drains its old home and probes the others, and every pipeline of the cell waits with it. A switch key by key was sketched.

Printing each wait on a quiet machine showed otherwise, over three runs:

| wait | median, ms | longest, ms |
| --- | --- | --- |
| a route changes its home | 1.3 to 1.8 | 24 |
| a read waits for a fetch | 8 to 17 | 120 |

A move pairs a slot's homes anew. Each new pair lacked a few milliseconds of writes, so it announced the slot as pending, and that stood
until the next tick, 250 ms later. The first read then started a survey of the whole slot, on the thread that answers fetches.

## Options

| option | verdict |
| --- | --- |
| Switch routes key by key | Removes the smaller wait, and hot keys would still have it. On paper. |
| Announce nothing among core cells for the first second | A home that is far behind would serve old values uncounted. On paper. |
| Keep forwarding past a new home while it has anything pending | No help when the old homes pair anew. On paper. |
| Wait 25 ms before the first announcement, end one as soon as it is confirmed, and survey only after 500 ms of fetches (chosen) | p99 fell from 15.5, 20.1 and 53.4 ms to [6.4 to 6.8](figures-of-0.2.0.md#while-slots-move), in alternating runs. |

A join gained less in p99. Before, its worst 10 s had 8.1, 8.7 and 25.8 ms, in a separate benchmark with a calm 3.7 ms. Its p99.9 fell
from 48 to 102 ms to 20 at most.

The barrier does hurt when the old home owes an answer, such as a read that waits seconds for a ship's key. A cell that only wants a
better home now gives up after 50 ms and stays. A test shows that; it was not timed.

## What the pause broke

The fault suite then found a strict read that lacked a ship's write, just as a move ended (seed 7115). A relay that heard of a ship between
homes answered its queued fetches at once, and told the askers only at its next tick. That gap of up to 25 ms was there before, and the pause
made it the rule. A new wait now forces a tick, and a cell with anything pending takes no pause. A test reproduces the wrong read. That it
was this run's is inferred from the timing.

## Writes over several ranges

These ran alone in their pipeline, each with a round trip and a sync. Now the router keeps their place, and each names the epochs of all its
ranges, so that a home which refuses one refuses all that could overtake it. In alternating runs a forwarded `COPY` rose from 0.10 to 0.14 of
Valkey's rate to 0.60 to 0.79.

Pipelined `GET` was profiled and left. The forwarding cell's link thread is the limit, and no function has a tenth of it.
