# Input that has met a standstill

## Problem

A write that its client has given up must never start. After a pause of the cell, three things hid that:
a TLS goodbye made the request look young ([clients-4](bugs/open-clients-4-a-tls-write-runs-after-its-client-gave-up.md)),
a full socket held the hang-up back, and the first reply made the rest of a pipeline new ([record-7](bugs/open-record-7-a-long-pipeline-runs-after-its-hang-up.md)).

## The age of the oldest byte

The kernel has only the time of the last data. Only the chosen ways were built.

| option | verdict |
| --- | --- |
| `SO_TIMESTAMP` | TCP joins waiting packets and keeps the later time. It also costs every read. |
| Count from the last reply | A pool's idle connection would have each write refused. |
| Count from the event loop's last look | A loop that sleeps cannot tell a pause from a quiet time, so each would need a beat. |
| **One thread beats five times a second, and so knows the last standstill** | Chosen. Input that came before its end is dated by its start. |
| **The kernel's count of packets, against the reads that emptied the socket** | Chosen beside it. A lone packet has an exact date, so a request that came late in a pause still runs. |

The kernel is now asked before the read, since a read lets the bytes behind a full socket in.

## The rest of the pipeline

| option | verdict |
| --- | --- |
| Close the connection | A client that is still there would send again what had run before the pause, and lose its watches. |
| Trust a pipeline once the client has acknowledged a reply | A proxy acknowledges too, and so does an asyncio client that has given up and is still flushing. |
| **Refuse writes until the pipeline ends** | Chosen for a library that resends, once it has waited too long. The reply's last byte is kept back, as at a stop, so the next pipeline cannot be taken for this one. |
| **Read on and run nothing** | Chosen for all others, until the client has paused for 0.1 s or the spare buffers are used, and for 0.4 s at most. |

## Costs

- A plain request pays two comparisons of times and a few tests of empty options. It makes no further system call.
- After a standstill of over 0.4 s, a connection with 16 KiB or more waiting starts 0.1 to 0.4 s later.
- A pipeline of several packets that came late in a long pause gets `BEHIND`, although its client would have waited.

## Left

- A pipeline whose next part takes over 0.4 s to come, and that breaks just between two requests, counts as ended. Its client's kernel has usually reset the connection by then.
- A client of no known library is seen to hang up only if the rest of its pipeline comes within 0.4 s. Otherwise its writes run until the first reply has drawn a reset.
- While the cell runs, it does not read ahead of such a client whose command waits for another cell.
