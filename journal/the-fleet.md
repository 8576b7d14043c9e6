# Knowing the fleet, and whose writes are unsent

## Problem

Three faults had one cause: a cell knew only its own links, and only since it started.

- Two of three core pages said "no direct link" of every ship, and a dark ship vanished when a depot restarted.
- A depot on a 2 Mbit/s link was drained, stopped and retired by the book, and 2,291 of 3,000 keys went with it. `RETIRE` had no way to know.
- A ship's disk was lost in mid-upload, and nothing said so.

## Where the facts live

| option | for | against |
| --- | --- | --- |
| In the map, through Raft | The same everywhere and durable, for free. | Every flap of 240 links is a version, sent to every billed link. It needs a majority, which a blackout may lack. The map's encoding is sealed and stored. |
| Ask every core cell when the command comes | No state. | A dead depot takes what it knew of its ships with it, and that is when the question is asked. |
| A board of facts that join in any order, shared among core cells (chosen) | Needs no majority. Field links carry none of it. Silent when idle. | Core cells agree a moment later, not at once. |

Only the last was built. Liveness is not a fact with a timeout: each core cell tells of its own links, and a cell is linked if a chain of those
leads to it. What a dead depot said last is then unreachable, and so are its ships.

At first every voter passed every fact to every core cell, so each heard it five times. Now a core cell takes its news from one voter. With 40
core cells and 50 ships on one loaded machine, three depots agreed on seven killed cells after 0.6 s, and
`MESH FLEET` for 280 cells took 6 ms and 59 kB. While 24 ships merged, the roster took 0.9% of a core at each depot, by timers around its step.
The change saved less than hoped: all that the depots sent in 10 s, data included, fell from 23.7 MB to between 20.6 and 22.4.

## What "known to have unsent writes" means

| option | verdict |
| --- | --- |
| The cell's last `backlog_bytes` was over 0 | An estimate, and nothing can clear it: a courier or a neighbour may have delivered since. |
| A home widens the dots that it sees in frames to the whole range | Free, but wrong for ever if the writer had heard of a split first. |
| The cell's own dots for each range, which any home can check against its disk (chosen) | Exact. A home reads them from what the peer says it knows when a link starts, and the writer adds its newest once a second. |

A home publishes them only after it has waited a reading for them, so steady writes cause no news. The price is that the news is up to 3.5 s
late, and `RETIRE` waits that long. Only a cell's own actors are followed: following all that a peer knows would put every actor of the
cluster in the record of every lagging depot. So a ship that is lost after giving half its backlog to a neighbour, and none to a home, is not reported.

A restored disk keeps its id, so the map cannot tell that it has gone back. The home asks the cell whether it still has those dots. Reading the
answer from the link's `confirmed` would save a message, but that is reset by a rejected frame, and an alert must not cry wolf.

## `moving`

The first draft kept a slot moving until its old home was off the list. The test in which a cut-off home's copy moves twice then waited for
ever, as would an operator who moves the slots of a dead depot. So a dark old home counts only if it is drained or known to have unsent writes.
`leaving` always lists it. `RETIRE` also refuses a drained cell that is still listed, known writes or not.

The check runs before the proposal, not in the map's state machine: Raft logs from 0.2.0 must replay to the same maps.
