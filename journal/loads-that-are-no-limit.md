# Loads that are no limit

Twice a figure said more about the load than about the cells.

## The bench

A cell seemed to gain nothing from more than four cores. The mix had four tasks for each address, and each makes and checks its own requests. Naming the address three times raised one cell from
197,000 to 283,000 a second. It now has a task for each core if that is more, and runs them on a thread each, as the single commands [already did](client-threads.md#the-load-was-the-limit).

With `--cluster`, only the measured load and its first data go to the cluster ports. The keys are still read back at every ordinary port, which checks more.
A request of the mix that gets `MOVED` is counted apart and not sent again, since the oracle must know the order of a key's writes. From then on reads are owed only answered writes.

## The storm's direct load

Flat out, 40 depots answered 1.6 to 1.7 million forwarded requests a second, but only 0.8 to 0.9 million direct ones.

| guess | evidence |
| --- | --- |
| The depots were full. | No. They used 62 of 320 processors. |
| One hot or slow depot held all that was in flight. | No. On a schedule of 1.1 million the *median* request took 140 to 300 ms, so most depots' requests were late. |
| **Each request took a packet of its own.** | A direct request cost the depots 70 µs, and 43 when a schedule of 2.2 million made the load fall behind and send batches. |

A forwarded load talks to its own depot over loopback, on four connections, and links gather requests on a beat. The direct one spread the same 512 requests over 40 connections across the network, and sent each as soon as a reply had made room.
All three direct figures fit a limit of about 750,000 packets with requests a second, or 19,000 for each machine. That is inferred: packets were not counted there.

It now waits until it can send 16 requests to each leader. Among 32 depots on three processors, with the load on a fourth, in turn:

| | requests a second | all packets, for each request |
| --- | --- | --- |
| before | 7,100 and 6,300 | 2.5 and 2.5 |
| after | 9,700 and 8,000 | 1.6 and 1.7 |

On a schedule that it keeps, the load still sends a packet for nearly every request, as real cluster clients with no pipelines do. **So at the peak, cluster ports need a network that carries about 30,000 packets a second each way for each depot, which those machines did not.**
