# What a request still costs

The aim is 25 µs, and the roofline 15. All figures here are from four processors of a crowded machine, where one case moved by a half between runs.

## What the fixes after 0.7.0 cost

About 70 kinds of command were timed beside 0.7.0, small and large, at their leader and at a depot that is no home, and 16 kinds at cluster ports. Nearly all were within the noise. These were not:

| command | processor time, over 0.7.0's | why | now |
| --- | --- | --- | --- |
| `APPEND` and `SETRANGE` | 4 to 6 times, and 22 when forwarded between plain writes | They have become decisions. | The 22 is [gone](deciding-in-one-place.md#pushes-and-pops). The copy stays. |
| a counter's first `EXPIRE` | 3 to 5 times | It [asks the other homes](bugs/found-tclients-7-a-rate-limit-loses-its-deadline.md), which hurries their links. | Not changed. A quarter of its profile is the asking and its polling, and the rest is spread over small windows. |

## What stands in the way

**A commit is five operations in a row:** the block, its twin, a sync, and the write and sync of `progress`. The log's thread slept about four times for each.
Valkey makes a write and a sync. With 256 clients that wait, a cell gave 0.6 to 1.0 of its rate on the shared disk, as 0.7.0 did, and with pipelines 0.8 to 1.2.
The twin and the second sync each keep a promise. Writing the two copies at once was a fifth quicker [in a trial](one-sync-a-commit.md), but the tests that stand in for the disk would not see it.

**Forwarding has no hand-over left to remove.** While a cell fits one loop, a request changes threads only at sockets and at the log. Of a forwarded mix at 12,000 a second on four depots:

| part | % |
| --- | --- |
| system calls for sockets | 21 |
| the log | 11 |
| running the commands | 9 |
| routing requests | 9 |
| taking answers | 5 |
| replication | 10 |

No function of ours had 3%. What would help is fewer packets, which is what cluster ports and the links' beat give.

**Flat out, the forwarded mix may have become dearer.** Six depots on three processors took 32, 41 and 44 µs, where a build from before floors took 30, 33 and 36.
Sharing a loop at 60% again did not win that back, nor did the old spacing of commits. It was not traced further.
