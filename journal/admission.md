# Refuse on entry what cannot be answered in time

**Problem.** Each reply started a connection's clock again, so nothing was ever too old to run. At three times their capacity, four depots answered no request within
3 s, worked on requests that were 40 s old, and were still behind 10 s after the load had dropped.

All figures are single runs of the quick build: four depots on two processors of a crowded machine, 128 connections, 20 s of overload. Capacity is measured in the same run.

| step | replies within 3 s, of capacity | other errors than `OVERLOAD` | calm again after |
| --- | --- | --- | --- |
| before | 0% | 225,000, and 3 million never answered | over 10 s |
| shed a queue whose head is 2.2 s old; turns of 1 ms in place of 50 | 64% | 74,000 | 4 s |
| also serve other cells' requests every millisecond, and relieve no thread that only lost its processor | 89% | 0 | 3 s |
| the same beside a ship's backlog, whose merge kept its link's pace | 112% | 8,000 | 3 s |

Deep pipelines cost less for each request than those that capacity is measured with, so over 100% is possible.

## Choices

| question | answer |
| --- | --- |
| Shed by the least delay in a queue, as CoDel does? | No. One bulk pipeline has a standing queue too, and must only be slowed. The count of connections that wait at once tells the two apart. |
| Refuse only the old requests, and run those behind them? | No. A write would run without the one before it. Emptying the queue also halves the wait of those that are served. |
| Learn a request's age from the kernel? | Only a socket's last packet is dated, and the sender's own buffer not at all. So the cell reads ahead, but only once many sockets have stayed full for a second. |
| Count reads that wait for a fetch, or requests behind `WAIT`? | No. They say nothing of the cell's load, and writes to held keys would be refused for a slow link. |

## What was guessed wrong

- Connections were first counted in periods of 2 s. With commands of 10 ms, too few had a turn within one period, and nothing was refused for 23 s. Each now says since when it has waited.
- Twenty clients that each waited for one locked key were taken for overload, and refused 0.4 s early. A request that has waited for the disk or a key since it came is left to its connection's clock.
  Leaving it so whatever it waited for was wrong: a pipeline that had only yielded its turn then ran on late.
- One turn for each connection is not fair if some turns take 12 ms: a plain read waited 3 to 4 s for a round of those. Letting short turns pass long ones was tried, together with that wrong rule. Costly
  connections then waited up to 14 s for their refusal, in place of 5.4 s, and both were taken out.

## Not built

A command that has begun is not cut short, and its cost is not foreseen. The shares of the processor between threads are the kernel's: each of the links, the log and the merges has a thread of its own.
