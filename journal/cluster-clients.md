# Cluster clients go straight to a home

## Problem

Among 40 core cells with three copies, 93% of requests are forwarded, and [a forwarded request costs packets and wake-ups](forwarding-among-many.md).
Our positions begin with Redis' hash slot, so a stock cluster client could pick a home itself.

Three things make that more than a reply to `CLUSTER SLOTS`. They were found by reading redis-py 8 and ioredis 6.

- Neither refreshes its map unless it gets `MOVED` or loses a connection.
- Neither says on a data connection that it is a cluster client. Its greeting is that of a standalone one.
- Both change cells between two commands without a word, so a session cannot travel with them.

## Which port

| option | verdict |
| --- | --- |
| The ordinary port, which forwards and never says `MOVED` | The least code, and nothing to open. But clients never learn of a move, so the gain wears off as the balancer works. redis-py's `scan_iter` would list every key once for each cell. And a client that does refresh jumps to a home that may lack its last write. |
| Guess from the client's host, or its library's name | A standalone client on that host would get `MOVED`. |
| Close connections to force a refresh | A write in flight is then sent again. |
| A second port that acts as Redis does (chosen) | Clients were written for exactly this. The ordinary port only tells of it. It costs a firewall rule, and a field in the map. |

Only the last was built. The port is on by default, so it must never keep a cell from starting: it avoids the file's ports, and a cell that
cannot bind it announces none. A field cell names itself alone, since its clients may reach no depot.

`MOVED` means that nothing ran, so it doubles no write. ioredis sends a whole pipeline again only if none of its writes succeeded.

## Reading one's own writes

| option | verdict |
| --- | --- |
| Any home answers | Wrong: with the handover taken out, the test of moves over 40 ms links fails at once. |
| `CLUSTER SLOTS` waits until the homes that it names are level | Misses writes that are in flight during the refresh, and ioredis refreshes in the background. |
| Each connection catches up at its first use of a range | A pool's connections outlive a change and its reversal. |
| Answer a write only when another home has it | The only design that also covers a dead home's last writes. As `INCR` and `WAIT 1` on one connection it took 19.4 ms against 0.54 ms (medians of 1,000, on loopback). Most of that is sync's batching and `WAIT`'s polling, which a real build would shorten, but not the round trip of up to 80 ms between depots. It also breaks the rule that a write to a held key waits on no link. |
| One leader for each hash slot, and a handover (chosen) | Nothing on the fast path but a look-up. |

The new leader waits until the other homes name it, and until the last leader has ended the commands that it had let pass. It then waits until it has what they know. The
first client that needs the hash slots does this, so a cluster without such clients pays nothing. A cell says `MOVED` only once the
target agrees, since redis-py gives up after 16 quick redirections.

**What is left.** A killed leader takes the writes of its last few milliseconds with it until it is back. In two runs with three kills each, under 12 client threads, 3 of
21,693 orders were not seen by the read that followed. None was lost or doubled. A pool of standalone connections has the same exception.

A leader changes only when the whole fleet has it as dark, or two homes with a cut between them would both lead. After a kill, the
longest wait of an order was 0.4 to 0.5 s with ioredis, and 1.5 to 1.8 s with redis-py, which backs off. During six moves, six splits and a
drain it was 0.05 s, and 0.5 s beside a saturating writer. Those are single runs on a busy machine.

Tokens belonged to the cell that was asked, so a resend to the next leader would have counted twice. Cluster ports now share one name in
their receipts, and the [rule for a lost disk](repeated-tokens.md) does the rest.

## Spreading the load

Hashing blocks of hash slots to homes was the first plan. With 40 cells it leaves each only a few blocks, so their loads would differ widely. Each slot is now cut into equal parts, one
for each home, which is what the balancer assumes. The others share a dead home's part evenly.

No replicas are listed. In Redis a node is a primary or a replica, and the clients keep that role by address. So a hot tag has one leader
where standalone clients use all its homes, and a tag that is split over slots is partly forwarded by that leader.

## What it gains

[The figures](figures-before-0.6.0.md#cluster-clients) are for the same build and cells, by the ordinary port and by the cluster port.
On seven machines a pipelined `GET` fell from 20 to 3.1 µs, and an unpipelined `SET`, which pays for a sync and three copies either way, from 317 to 175 µs.
A pipeline gains most, probably because forwarding cuts it into a message for each home, and its replies then wait for the slowest.

Forty cells were not measured this way, nor was p99. The plan was twelve cells with four machines for the load, but only seven could be had.
