# A cut loses only what is in flight, and chunks that wait

## Problem

At 2 Mbit/s and 600 ms, a link that dropped every 10 s carried 19% more bytes, against an aim of 10%.

## Where the bytes went

`cellmesh drill --field 6 --data 130MB --link-mbit 2 --round-trip 600ms --reads local` ran with and without `--flap 10s`, one run
each, with every batch logged. The machine was overloaded, so these builds were changed to ignore that when they choose how hard
to compress. The second also has the fix of the handshake below.

| | before | after |
| --- | --- | --- |
| link bytes ÷ floor's, flapping and not | 1.07, 0.93 | 1.00, 0.92 |
| merge, flapping and not | 89 s, 53 s | 71 s, 49 s |
| arrived, but not merged at a cut | about 4.1 MB | about 1.2 MB |
| sent at zstd's default level | 15 MB | 3 MB |

The guess was that all of the loss was in flight. But frames were merged strictly in order, so one chunk that waited a round trip
for more of its sketch held up all that came after it. After a reconnect that is common: spans that were done are swept again for the
last seconds' writes, and the other end's changes count as differences.

## Options

| option | verdict |
| --- | --- |
| Merge frames over other spans past a chunk that waits | Chosen. The merge rule needs order only at one place, and it replaced the code that compared chunks ahead of their turn. |
| Choose the first effort by the round trip | Chosen. It needs no memory of the last link, which may have led to another home. |
| Offer only X25519 | Chosen. The log showed a handshake of three round trips: the TLS library asked every dialer to retry with P-384. |
| Remember the last link's window | Not built. It helps only behind a relay, since TCP starts slowly anyway, and a field cell's links would each claim the whole line. |
| Smaller batches | Not built. Half a batch is under 2% of a link's life. |

Half a round trip of each 7 s, or 4%, is on the wire at a cut whatever is done.
