# Writers are slowed on evidence that a home's processing is the limit

## Problem

Clients could write faster than the other homes merged. The tail then fell out of history and was swept, which is slower, so the lag grew
for as long as the load lasted. But a slow, cut or paused link must never slow a write, and from the lag alone the two look alike.

## Options

| option | verdict |
| --- | --- |
| Hold writers when the oldest unconfirmed write is some seconds old | By then history is lost and a sweep is under way. Writers would stop for all of it. |
| Tell the causes apart by how long confirmations take | A deep buffer on a thin link looks just like a slow receiver. |
| The receiver says whether batches wait there, and the sender counts the time in which it waits for the link | Chosen. |

Holding until the lag is back under its limit would stop writers for seconds. So the lag's weight at that moment becomes a ceiling, which
falls by a quarter of what the peer confirms. Writers get the other three quarters, in pauses of about one batch.

A peer that confirms nothing for a second is no longer waited for. One that returns or fills is not waited for either, until its tail
loses ground while it works without a pause: its catch-up would then never end.

## What went wrong

The first version held only the lagging link's own cell, and only if its own clients made history. On real cells the *fast* third home lagged as much
as the slow one. Homes sync through a slot's first home, so that one must also slow those whose writes it passes on. Pausing their batches
there could deadlock three homes that are each first for some slot, so it sends them a time to hold instead.

It also left out what the receiver held unmerged, which at the least credit is seconds for a slow one. The lag reached 11.6 s in a test.

## Result

Three homes with two threads each. One is stopped for 37 ms of every 50, and another takes pipelined `SET`s of new keys for 30 s, on a loaded machine.

| | worst lag | level after the load ends |
| --- | --- | --- |
| before | 28 s, and growing with the run | 34 s |
| after | 5.3 s | 2.6 s |

A hold stops all of a cell's writers, also those of slots that the slow home does not keep.

## Backlogs and moves held bystanders

In a storm of 60 cells at 50 Mbit/s, 5,115 writes at core cells were refused. Logging each hold on ten depots at their peak showed more: one
move of a slot in calm took p99 from 0.1 s to 2 to 4 s, and 130 moves cost 40,000 refusals.

Whose lag it was had been judged from the last 64 records of history, once, when the ceiling was set. Live writes are small and many, so they
can fill those 64 while the queue is full of a ship's chunks. A move's sweep is in no record at all, and neither is the other merging
that keeps the peer busy.

| option | verdict |
| --- | --- |
| Hold nobody while any backlog is being merged | With 240 field cells that is always, so the lag would be unbounded again. On paper. |
| Pause every backlog when a link lags, also between homes | Two homes can each pause the other, and the slowest link of a storm would idle the rest. On paper. |
| Count what the link is given by cause; field backlogs wait first; writers only if the lag still grows (chosen) | `links::throttle::a_returning_ship` held a writer after 6 s before, and holds none now. |

Backlogs wait only if new writes are at least 40% of the lagging link's traffic. With less, that would gain little and lengthen the merge.

The first version let every backlog cancel the evidence against the writers. A slow ship then got a turn each time the lag dipped, writers
ran free for 3 s, and history ran out: the lag reached 13.4 s. Now, once the lag has grown with no backlog in play, that stands until the link is level.

The disk's queues had the same fault. A merge checks for room once a frame, and overshoots, and writes to held keys then waited.
Clients now have a reserve of their own, a quarter of the limit.

## A hold that never ended

A fault run with only changes of the map refused 61 writes. A debugging build that printed each request held for 2 s found a hold that had lasted all that time.
The ceiling falls whatever the link carries, and a link can stay above it on writes that no hold reaches. So after a second of holds, all of a cell's links
let go for 50 ms. That leaves writers a twentieth of the time, and a home that is slower than that falls further behind.

## One limping depot stopped the fleet

At the full peak on 61 machines, one depot's host withheld 60% of its time. The calm refused nothing for a while, then 1% in bursts, and after 70 s a third for good.
We had blamed steering, the router's lock and the scheduler in turn. A build that counted held requests at each home showed the cause: for seconds at a time, most of the 40 depots held
30,000 to 150,000 tries of writes a second, on thousands of keys, and all at the same times. One depot shares slots with about half of the others. Each of those saw its link outrun, and held *all* its writers. Every pipeline has a key at one of them.

Holding is no cure there. Clients that keep a schedule send the same writes later, so the hold lasts until requests are refused.

| option | verdict |
| --- | --- |
| Hold only the lagging slots' writers | Replies leave in order, so every pipeline would still wait. On paper. |
| Hold if some range has no timely second copy | With nine of 40 limping, nearly every depot has such a range. On paper. |
| Wait for a home that takes at least three quarters of the load | A load on a schedule would be held for good. On paper. |
| **Hold only if late links carry over twice as much of the cell's own writes as timely ones** | Chosen. |

A write that a second home has in time needs no hold. So the request that a relay sent to the homes behind it is gone.
A home that is left behind counts as slow, and the other two sync directly. Doing so at a lag of 1 s, or also while writers are held, was worse: the way round looks like a backlog, which disarms the throttle.

That is also why two homes that both run for a tenth of the time hold no writer for long. They lacked 63% of the writes after 20 s before this change, and 53 to 61% after it.
A writer whose only busy link goes to a limping first home is held until the homes [go round it](limping-hubs.md).
