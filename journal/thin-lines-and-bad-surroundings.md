# A cell gets through, whatever is short around it

Each of these came from a fault that other stores' operators have met, tried on real cells.

## Dials on a thin line

A ship began a new attempt at each depot about every second, and gave each up after 15 s. In the dark that left a dozen pending sockets for each depot, and a returning line answered them all at once.

| option | verdict |
| --- | --- |
| No new attempt while an older one receives bytes | A server's whole flight is one packet, so there is nothing to see before it is over. And 40 first attempts already take 80 kB. |
| A fixed number at a time | Either too many for 9.6 kbit/s, or seconds lost on a wide satellite line. |
| **A window that follows the handshakes' own round trips** | Chosen. It starts at 4, and a wide line takes 40 depots in three rounds. Depots have none: their handshakes are slow only for want of processors. |

A retry holds up no first attempt until it is answered, so dead depots do not delay a failover. The homes of a small backlog go first, once each.

One write after 20 s of darkness, on a line with a queue of 30 kB each way. One run each.

| depots, holds | kbit/s | 0.7.0 | with the window and the order |
| --- | --- | --- | --- |
| 40, `*` | 128 | not in 60 s; 1.9 MB | 2.3 s; 74 kB |
| 12, `*` | 32 | not in 90 s; 726 kB | 6.6 s; 51 kB |
| 12, 4 tags | 9.6 | not in 90 s; 220 kB | 36 s; 87 kB |
| 3, `*` | 9.6 | 6 s; 18 kB | 2.2 s; 7 kB |
| 3, `*` | 2.4 | not in 150 s | not in 120 s |

**We had guessed that the window was all.** At 2.4 kbit/s the first handshake passed in the shaper's burst, so its link believed in a round trip of 1 ms, and ended after 4 s behind its own first words.
The kernel then went on sending the dead connection's bytes. So a field link now bears with silence while TCP itself expects slow answers, and a connection that is given up discards what it has not sent.
With those two, which were not timed apart, the write took 16 s and 12 kB. Reads still count a link as down after 4 s without a byte.

## Name servers

Each attempt looked its name up, and waited. Now a name has one lookup at a time, which a dial waits 0.1 s for if it knows any address. The address that last passed a handshake is kept on disk,
and is tried after whatever a name server says, so a captive portal's answer does no harm. The cell's own ports go the same way, or a ship that listens by name could not start in the dark.

## The log

Lines were written by the thread that logged them, which was often the links'. Asking the pipe for room first would not cover a file on a hung disk, so there is a queue and a thread.
`tracing-appender` has those, but cannot be drained before an `exec` or from a panic's hook. The price is that a killed cell may lose its last lines.

## Readiness

`/health` failed at all depots together when they filled up or were overloaded. `/ready` counts such trouble only while the cell is linked to a depot without it.

## Inodes

With none left, the store could not make its new manifest, and the ballast freed only one. A cell now keeps 32, and counts its disk as full below 128. With no space, or with 64 descriptors, it already started.
