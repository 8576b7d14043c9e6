# An element leaves its queue only for a client

## Problem

A pop was final when it ran, and timers decided whether its answer arrived: [deciding-11](bugs/deciding-11-plain-pops-that-lose-their-answers.md), [dcore-3](bugs/found-dcore-3-a-far-leaders-return-loses-popped-jobs.md).
Five pauses of 3.2 s of a leader lost 24 elements of plain `BRPOP`. Two earlier fixes had each made a timer longer or shorter.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Wait for the answer for as long as the link stands | The link ends after about 4 s, and the loss only moves there. |
| Give each pop a token, and have the asking cell recall it | The asking cell must know where each look went, and bar late ones. Each pop keeps a reply and a receipt for days. |
| Mark the element as taken, and remove it in a second write | A rival's removal then beats a return by the merge rule alone, and any home can return it. But each pop is two writes on every replica, and the second trips watches and notifications. |
| The leader keeps a *pledge*, and asks the client's cell what became of it | The asking cell notes only its failures, and need not know where they went. A pop that starts late is returned as any other, so it needs no fence. |

## How it works

- Each look has a *claim*, which is a number of the asking cell's run. A look whose reply no client gets becomes an *orphan*, which is a note on that cell's disk. The pop then looks again.
- The leader saves the elements in the pop's own record. Twice a second it asks each cell about its claims, and deletes the pledges of those that were given.
- An orphan's elements go back by a push or `ZADD NX` under a token, at another home if the slot has moved.
- An unconfirmed pop may have a rival. Leaders already noted their keys while a home was missing or had doubts. They now also note each element that they take then, and those do not go back.
- Two leaders may both have taken one element in vain. The one with the later name asks first, and withdraws its take if it yields.

## Wrong at first

The leader asked the client's cell first in every case. A ship whose link broke at its pop was asked only on its return. If the slot had moved by then, no home could vouch for the unconfirmed pop, and the element was lost.
A pop that was never confirmed has never been answered, so the leader now returns it without asking.

## Pops that do not wait

They were at first left out, since `UNCERTAIN` is true of them. But no client can mend that: it does not know which element it has lost.
At round trips of 1.4 s a home that has thawed needs one round trip for the lease and one for the copy, which is all of a request's time. So its `LPOP` ran, got `UNCERTAIN` and lost the element, 4 times of 4.

They now have claims too. Making each a task, as a waiting pop is, would have run a pipeline of pops one by one.
So the claim lies with the reply's place in the connection's queue, and is settled once no error can stand in for that reply.
The answer stays `UNCERTAIN`, and later writes of the session are still fenced behind the pop. The test is `a_thawed_home_on_long_links_…`.

`SPOP` was undone by `SADD` at first. In 2 of 150 seeds a session then saw a member again that it had seen removed, and an `SREM` that came between would have been undone too.
Sets say who belongs, and that matters more than a member that an `UNCERTAIN` pop takes along. So `SPOP` is not undone.

## Numbers

| | 0.7.0 | now |
| --- | --- | --- |
| five pauses of 3.2 s, 8 workers, 40 ms round trips, one run | 24 lost | 0 lost of 1,896 given, none twice |
| a clean restart at 700 ms round trips, on simulated time | 2 lost | 0 |

A pop logs its element a second time, with the vector that it saw, and later the deletion of that note. Pipelined `LPOP`s took 198 and 150 µs of three depots' processors, and the same pops in transactions, which have no pledge, 140 and 148.
That was a `quick` build on a busy machine, so it shows only that the cost is no multiple.

## What stays

`BLMOVE` and `XREADGROUP BLOCK` keep what they take, in the target or the group, and are not undone. They still hang up when an answer is lost, and still do not start too late for their copy.
The verdict that a reply waits for in memory stays too: it lets an element keep its turn through a pause of 2 s.
