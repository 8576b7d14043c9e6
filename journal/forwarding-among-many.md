# Among 40 cells, a request costs packets and wake-ups, not work

## Problem

On 40 machines of 8 cores, the relief mix had a p99 of 37 to 65 ms at a third of peak, and stopped at 1.16 million
requests a second with cores to spare. The guess was replication: many links, small windows.

## The first cause was the checker

A profile of the load generator put 70% of it in one function. To judge a counter's value, the oracle listed every sum of
up to 200 increments in doubt, in a `BTreeSet`. One read could take 20 ms, on the task that timed the other replies. Kept
as stretches, the same sums cost microseconds: the generator fell from 115 to 33 µs a request, and one machine's p99 from 85
to 10 ms. With no change to the server the cluster then answered 2.2 million a second. Every earlier p99 of the mix had this
in it. Profile the tool first.

## The second was one packet for each request

A cell with 39 peers and 28,000 requests a second sends each peer 720. Nothing batches at that rate. Over half of the cell's
time was in the kernel, waking threads, and the machines' virtual network queues from about 30,000 packets a second.
Replication was a small part. All rows are at 28,125 a second for each cell, one run each, on builds without link-time
optimisation.

| option | packets a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| as it was | 36,000 | 13.8 | 88 |
| the router gathers requests for 1 ms | 32,000 | 12.5 | 52 |
| 13 peers instead of 39, by giving the cells three zones | 31,000 | 9.8 | 166 |
| 13 peers, and each link holds all its output for 1.2 ms after a batch | 16,000 to 21,000 | 7.7 | 21 to 27 |
| the same for 2.2 ms | 15,000 | 8.5 | 22 |
| teams, and a common beat of 2 ms, with field cells at peak too (chosen) | 10,000 | 8.1 | 25 |
| the same with a beat of 1 ms ([patch](alternatives/beat-of-one-millisecond.patch)) | 16,000 | 7.3 | 32 |

Neither half works alone. Holding requests alone leaves answers and acknowledgements to go singly, so the hold belongs in the
link. Teams give the effect of zones to a cluster that has none, and keep the wide scatter of copies that fixed groups of
three would lose. The balancer does not keep teams, so they wear off as slots move. A cell holds nothing back unless eight
links are busy, so small clusters and lone clients never wait.

## The third was routes that never moved, and then moved too often

The five voters served twice the mean in the runs with zones. A route kept the first home that it reached, and at a start
that is a voter. Now it goes back to its best home.

Then one balancer step at peak load gave a median of 245 ms and a p99 of 3.3 s. Replies leave in order, so one route that
waits holds up every pipeline of its cell. Four things made routes wait:

| cause | change |
| --- | --- |
| One cell at 127% made the balancer polish every cell above 108%. | It cools only those over the limit. |
| A move changes a replica list four times, and each change closed the route at all 40 cells. | A route keeps a home that still serves. |
| A new home is active once it covers an earlier state, and may be seconds behind. Its own clients waited for that, and others waited 300 ms. | They use a current home, and try again later. |
| The new home took the old one's place in the list, so it could become the root that relays for all. | It goes last. |
| One step could replace all three homes of a slot. On a full network none was left current. | A slot moves one copy at a time. |

One kind of stall was found last. While a 41st cell joined at peak, 25 of 40 cells each had a longest wait of 4.16 to 4.24 s, and
the others under 0.6 s. So narrow a spread points to a timer, not to load. The read-ahead table waited 4 s for a successor when a
link stopped syncing a pending span, and when a home simply leaves, none may come. A core cell now waits only for field cells'
backlogs. One machine could not confirm it: the hot spot stalled in none of 12 runs just before the change, and none of 8 after.

## What is left of the tail

A ping between the loaded machines has a p99 of 5 ms, a sync 2 to 3 ms, and the first touch of a huge page takes 4.5 ms,
because the host supplies the memory only then. A pipeline sees the worst of its 13 homes. Two attempts failed. Touching 12 GB
beforehand raised p99 to 650 ms, as the host stalls a machine while it takes freed memory back. Turning huge pages off left
it at 30 ms. Nor did 2 or 3 threads for 8, or 64 connections for 16, change it.
