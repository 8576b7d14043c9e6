# A lost decision holds up its own reply, and no plain write

## Problem

A home forwards a decision to its leader, which falls silent. The client got `UNCERTAIN` after 0.8 s, and a plain write of any connection to that key then waited for up to 2.6 s, though the cell holds it.
Two promises met there: such a write waits for no link, and an uncertain write takes effect before the cell's later writes or never. The decision can start until its lease ends, and a later removal takes only what it has seen.

## Options

| option | outcome |
| --- | --- |
| Give the plain write a later time than the lease's end | It does only between two assignments, and beats other cells' writes for that long. |
| Run the plain write again once the leader has said what it has | It would also take what other cells have written meanwhile, and the lost write shows until then. |
| Lend the leader a dot, and cover that dot to make the decision void | That takes back what it added, and not what it removed. A move would lose its element. |
| Have the plain write name the decision | Every version would have to keep the name of its request, and the plain write a tombstone. |
| **Tell the client later** | Built. |

Only a write that comes *after the reply* is later. Until then the decision is under way, and other connections' writes are concurrent with it, as they are in the calm. So the reply now waits for what the plain writes did:
the lease's end, and the leader's word or its loss. For a held write of another session, the leader counts as lost after a request's wait of silence, so that nothing is left to wait for when the reply must leave.

With six depots, the longest such write now took 32 ms beside a killed leader, and 12, 13, 52 and 177 ms beside one that was frozen, cut off, mute or deaf. Each is one run.

## Cost

The connection that lost the decision gets its `UNCERTAIN` after up to 2.6 s. Its next write to that key waited as long before. One that goes on sending has many callers behind that reply, and is told at once.
A leader that is back after 2.6 to 3.4 s of silence used to be waited for. Other sessions' held writes are now concurrent with its decision.

## What cannot be mended

Once the client has been told, the wait is needed. A home forwards `SET k x NX`, and its links to the leader are 3 s late. The client gets `UNCERTAIN` after 2.6 s, and another connection sends `DEL k`.
In one history the leader has run the decision, and in the other it has run the same command for a client of a third cell. The home has the same bytes in both. `DEL k` must take the value in the first and leave it in the second.
So it must either hear from the leader, or leave something that every replica keeps until the two have met.

**Tests.** `one_winner::lost_answers` in `sessions`.
