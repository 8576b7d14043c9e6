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
