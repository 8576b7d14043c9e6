# Whose writes come before an element

## Problem

A pop's [guess](causes.md) was all that the replica knew at the positions of the command's keys. That was too much behind a backlog ([U2](bugs/open-user-u2-a-return-refuses-consumers.md)), and too little in a split tag
([record 2](bugs/open-record-2-a-split-tags-id-comes-first.md)) or where the push had left no trace of its job ([ledger 1](bugs/open-ledger-1-an-id-passes-its-job-to-the-leader.md)).

## What a guess has now

The replica notes the dots of the elements that it hands out, and makes an *origin* of them for each queue.

| the element was pushed at | its guess |
| --- | --- |
| a field cell | that cell's writes up to the push, and those of its earlier runs |
| a core cell | all core cells' writes that the queue shows, and at a core cell those that are announced for the tag |
| nowhere, since nothing was given | none |

The queue's own position is left out. A token's repeat has no elements to look at, and keeps the wide guess. So does a link until protocol 9 is allowed.

## Options

Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Keep the guess, and only spare the queue itself | Celery waits on several lists, and the worker's other reads would still fetch from the ship. |
| Guess from the changed keys only | It needs no new message, but a depot's element in a queue that the sweep has passed still brings in the whole backlog. |
| Only the element's own dot, with no soundings | A forwarding cell's job and push run at different homes, and a dot never comes to a range that it did not write. |
| Store what came before in each element | It is exact, but changes the stored form of four types and grows each element. |
| A push waits until sync has brought its tag's earlier writes | A plain write would wait for a backlog between depots. The pop takes what is announced instead. |

For a split tag:

| option | verdict |
| --- | --- |
| A pop pins its tag, as a transaction does | Ids come first until the parts are joined, or pops wait for a move. No tag with a queue could be split again. |
| Each read sounds the homes for 5 s after a pop | A split tag is a busy one, and all its reads would leave the fast path. |
| **A pop marks the other parts, and the next read there sounds their homes once** | Their answers become ordinary causes. A linked home that does not answer gets the read `BEHIND`, since it may have the job. |

## What is left

- A depot's element still makes another depot's backlog a cause for the connection that popped it, at keys other than its queue.
- A home that lags runs a push itself, since held keys must need no link. A job that it has just forwarded then counts only once it is announced.
- An element that was moved or has gone back is its leader's. It keeps the jobs that it names, and no guess of its ship.
- Once a split tag's parts are in one slot again, no part is marked. A job that was forwarded to another home than its id can then be missed until the map has made them one range.
