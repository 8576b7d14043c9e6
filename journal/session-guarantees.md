# What a session remembers

**Problem.** A session must never see an older state of a key, even when the replica that answers for it changes. The
state that a read showed cannot be named by the dots that it returned, because a removal leaves none. Only the
replica's knowledge names it, and that is a vector with an entry for every actor: 280 or more, 4.5 KB. A reply is often
5 bytes, and the local path should pay nothing.

## Options

| option | why not |
| --- | --- |
| A vector in each reply, joined into the session | 4.5 KB for each reply. With 10,000 connections and 1,000 ranges, up to 45 GB. |
| Only the dot of the session's last write | Knowledge is causally closed, so this is exact for writes. It says nothing of reads. |
| A read names the home's *next* dot, and the home then raises its own entry | A load of only reads then writes. Two homes that are both read raise each other without end, over links that are billed by the megabyte. |
| Remember only the home's log position, and ask for its knowledge at the change | The usual reason for a change is that the home cannot be asked. |
| **One ledger for each link, and stamps in the session** | Chosen. |

These are estimates. Only the last was built.

## The choice

A cell sends each range to one replica for all its connections, and a replica only moves forward. So nothing has to be
checked until the replica changes. A home puts in front of each batch of answers the entries of its knowledge that have
risen since its last report, which for reads of quiet data is nothing. The forwarding cell joins them into a ledger
with checkpoints 10 ms apart, thinned with age. A session keeps only (position, stamp) for its last 128 keys at each
link, and one stamp for all older ones.

The report was at first always the home's latest knowledge. On a busy home that has always just risen, so every forwarded
read waited for the sync of some other client's write, and for a lock that merges hold. A batch that shows nothing newer than
the published knowledge now reports that instead.

At a change, the router drains the old server and probes the replicas in reach. It opens on one that covers what the
clients were told, cut down to what any of them has. What is left is the gap. Only there does a request look at its
session's stamps.

The first plan kept a stamp for each range. But a busy client touches every range within the time that a write takes to
replicate, so one killed home would refuse it a third of all keys until that home returned. With stamps for each key it
loses only the keys that it used in those last moments. A hash table of stamps would degrade more gently past 128 keys,
but a stamp in a shared bucket rises with later answers about other keys, and then blocks keys that were safe.

## What went wrong

- **One ledger for each peer** was wrong. A home that came back from a backup had lost dots that the ledger still held,
  so sessions that it answered afterwards were charged with them, and got `TRYAGAIN` from their second request on. The
  simulator found it. Each link now has its own ledger, and the last 8 are kept apart.
- **A cell's own old answers were a strict condition** for every later home, on the ground that a cell is always in
  reach of itself. After it had handed them over and that home was lost, no disk had them, and the range was refused for
  good. They now count like any other cell's, except for the sessions that were open at the time.
- **A core cell that fell back to a field cell stayed there** once the homes were back, since nothing was wrong with
  that route. The fault suite then lost two depot writes with the ship's disk. Such a route now keeps probing for a home.
- **Forwarding while the start-up check runs** looked like free availability. It raises what the cell must cover before
  it answers from its own disk, by as much as its whole backlog. A cell now waits up to 5 s for its own disk instead.

## Left as it is

- A cell that has just been given a range does not go back to forwarding while it catches up with what it was told. Each
  return would raise the bar again, and on a link that always lags it would never serve. It costs one pause.
- A pipeline's commands for different cells overlap. Strict order would cost a round trip at each switch between local
  and forwarded keys, and no promise needs it.
- A read is charged with all that its home had reported for the range, even if its key was long unchanged. So when a home is
  killed at peak, 63 to 100% of busy clients meet `TRYAGAIN`, though by the rates only about a quarter can have a write that it
  alone has. Answers could name the log position of their key, and be stamped with the first report that reached it. That was
  not built.
- The ledgers are in memory. Saving them would put a sync on every forwarded read.
- A silent home is given up after 750 ms, and its outstanding writes are `UNCERTAIN`. Waiting for the link to end (4 s)
  would spare a merely busy home that. But every client with a write there would stall that long, and under load that
  is soon all of them.
