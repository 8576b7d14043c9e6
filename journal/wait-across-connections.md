# `WAIT` belongs to the cell

## Problem

`WAIT` followed one connection's writes. redis-py gives up after 5 s and asks again on a new connection, which had none
and was told at once that every linked cell had them. Behind a backlog `WAIT 1 30000` gave 3 with no depot holding the
write. A pool does the same with no timeout. So it must cover all that the cell has answered, across restarts too.

## What to follow

| option | verdict |
| --- | --- |
| The cell's own entries in its knowledge, and the homes' entries in what they have reported | Needs no record, and was the first plan. But a cell raises its entry over all that it serves. A depot that had written only to a tag with four replicas would never get `WAIT 3`, since its other ranges have three. |
| After a restart, ask every home of every range | No record either, and one dead depot among 40 then makes every `WAIT` in the cluster 0. |
| Save each forwarded write's dot before its reply | Exact, and puts a second sync in series on every forwarded write. |
| One entry for each writer and range, saved only as open or closed (chosen) | One sync when a range is first written after a quiet minute. A crash forgets how far the open entries went, and their writers are asked. |

Only the last was built. It is the connection's old record, moved to the cell. One lock for it would be taken by every
write, so each thread tallies apart and `WAIT` gathers the tallies. Copies that were counted are kept until the entry is
written again or the map changes, or each `WAIT` would ask all 40 depots about every range.

The hope was that `WAIT` would shrink. It lost its special cases for repeats and for ranges that had left, and its use of the
router's ledgers, but the record costs more lines than those did.

## A write that is gone

A home answers, and loses its disk before any other has the write. By the rule, the fewest copies is then 0 for ever, at
every cell that had forwarded to it.

| option | verdict |
| --- | --- |
| Keep it for ever | Never wrong, and one replaced disk ends `WAIT` in the whole cluster. |
| Forget it once the home is back | A client that retries for a few seconds is told that its lost write has two copies. |
| Keep it for the connections that were open then | A pool's connections never close. |
| Keep it while its entry is open (chosen at first) | That is one to two minutes after the write, and for any `WAIT` that began by then. It needs no timer of its own. |

While the home is only dead, the write counts however long that takes. But a client that first asked more than a minute after its
write, when the disk had been replaced meanwhile, was told of the other writes' copies. `lost-disks.md` has what replaced the timer.

## redis-py and a long timeout

`WAIT 1 30000` behind a backlog of 250 s outlasted all eleven of redis-py's tries of 5 s, and the call raised `TimeoutError`.

| option | verdict |
| --- | --- |
| Return the true count after 4 s | Breaks "waits until" for every client, to suit one. |
| A resent `WAIT` inherits the deadline of the abandoned one | Guesses which two requests are the same, and makes others return early. It also ends at 55 s. |
| Dribble the reply, as `:000…` | Python's `int` takes it and hiredis does not. No error could follow. |
| A RESP3 push every 2.7 s (chosen) | redis-py's timeout is for each read of the socket, version 8 speaks RESP3 by default, and it passes over pushes that it does not know. The case now returns 0 after 30.4 s. |

Only the last was built. It goes only to clients that name themselves redis-py 8 or later, since a client that knows no pushes would take one for
the reply. `redis.asyncio` times the whole reply, so nothing that a server sends can help it.

## `WAIT … OWN`

Plain `WAIT` covers every answered write, so one that died unsent with a depot holds it at 0 for all clients until that depot is back. That followed 4 of 5 deaths under load. `OWN` asks only about its connection's writes.

| what a connection keeps | fault |
| --- | --- |
| each actor's last write, and a bitmap of the ring | 50 B an actor. But a range's knowledge rises only with that range's writes, so the last write would have to be looked for in every marked range, where another client's lost write holds it up again. |
| each actor's last write in each map range | **Chosen.** About 70 B for each range that it has written in, and one lookup in a hash table for each write. Past 1,024 entries, those of runs that a later one stands in for are dropped. |

It needs nothing on disk, since a connection ends with its cell's run. So it also works at a cell whose earlier disk is listed as lost, where plain `WAIT` gives 0 ([wait-1](bugs/wait-1-a-new-disk-confirms-lost-writes.md)).
A token's repeat counts as a write of the connection that got the saved reply. A write that changed nothing rests on the home's last writes there, as for plain `WAIT`, so another client's lost write can still lower the count for it.
