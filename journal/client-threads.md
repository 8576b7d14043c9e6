# Threads for clients and for forwarded requests

**Problem.** A cell should serve twice what Valkey does on the same four cores, with a sync before each reply. A profile
of unpipelined `GET` showed 73% of the time in the kernel and 20% in the program. So that row is decided by system calls
and wake-ups, and pipelined rows by the work for each command.

Rates are thousands a second, measured as in [serving.md](../docs/performance/serving.md).

## Who runs a connection

| design | `INCR` | 16 deep | `GET` | 16 deep |
| --- | --- | --- | --- | --- |
| A tokio task for each ([patch](alternatives/task-per-connection.patch)) | 110 | 837 | 201 | 1,853 |
| **An epoll loop on each thread** | 147 | 1,058 | 231 | 1,854 |

The tasks came first, at a fifth of the code. But each sync wakes every waiting task, one by one, from the log's thread.
A loop is woken once, and not at all while it is busy. Pipelined reads wait for no sync, and are the same in both. The
loops also keep a command that reads the disk off the threads that keep links alive.

Not built:

- **io_uring** would batch the read and the write of each request. Its crates need `unsafe` or a runtime of their own,
  and most of the kernel's time in the profile was TCP itself, which it does not shorten.
- **Threads that own keys.** Most requests would cross threads twice, and a zipf load would be stuck on one. Key locks
  took 5% of pipelined reads.

Writes to one key in a row run under one lock, as one record. Without that a hot key moves between cores for each
command, and the engine alone took fewer increments on three threads than on one.

## Forwarding

| design | `INCR` | 16 deep | `GET` | 16 deep |
| --- | --- | --- | --- | --- |
| One stream for each link (`STREAMS = 1`; one run) | 94 | 371 | 112 | 596 |
| Four streams, and connections lock the router ([patch](alternatives/submit-under-lock.patch); one run) | 90 | 543 | 108 | 567 |
| **Four streams, and connections queue their jobs** | 91 | 550 | 118 | 642 |

One task at the home capped pipelined writes. A session keeps to one stream while it has requests out, which is all the
order that it needs. The router fills one stream for 256 requests before the next, so light load is not cut into four
times as many messages.

The router's lock was the wrong suspect for reads. A third of the forwarding cell's time was in the scheduler, and threads
were being woken while the lock was held. Waking after the unlock, and then taking connections off the lock altogether,
moved pipelined `GET` from 486 to 642, and the last step is hardly more than the noise. What is left is serial: one task
decrypts and decodes a link, and the router handles each request and each answer by itself. The next step would be to
route a connection's whole batch as one job while its ranges have one server. That needs a way for half a job to be
refused, and was not tried.

## A client that never reads

Its connection stops running commands at 256 KiB of unsent replies. It is still read, because clients such as redis-py
send a whole pipeline before they read, and would deadlock. That was not enough for forwarded reads: 40 such clients had
1,024 requests each on the way, for values of 1 MB. They took the cell to 600 MB and starved the link for over 15 s. A
reply cannot be refused once it is asked for, so reads now have a window, which starts at 4 and follows the size of the
replies. The same test ends at 84 MB. A client can still widen its window with small replies first; the cell's buffer
budget then closes it.
