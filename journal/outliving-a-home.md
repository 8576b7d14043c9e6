# A silent machine is given up sooner than a silent process

## Problem

When a home loses power, p99 over that minute should stay within three times calm. A connection's replies come in order, so one request to
the dead home stops all of that connection's. Giving a home up took 0.75 s, which is 1.25% of a minute.

## Options

`scripts/bench_failover.py` ran five core cells, each in its own network namespace, on a virtual machine with 8 cores and a build without
link-time optimisation. Four took 2,000 requests a second each, on 16 connections. That is far below a depot's peak, which five cells cannot reach on one
machine, but each connection is as busy as at the peak. A *hiccup* stops the fifth process for 0.5 s. Each figure is one run of a minute.

| design | calm p99 | p99 with a power loss | requests over 50 ms | `UNCERTAIN` in a hiccup |
| --- | --- | --- | --- | --- |
| wait 0.75 s for any silence (before) | 5.3, 5.4 ms | 258, 264 ms | 1.5, 1.5% | not run |
| wait 0.2 s for any silence ([patch](alternatives/short-wait-for-any-silence.patch)) | 4.9, 4.2 ms | 4.7, 4.8 ms | 0.31, 0.18% | 8 |
| **0.15 s if the peer's kernel acknowledges nothing, else 0.75 s (chosen)** | 3.8, 7.3 ms | 5.2, 4.7 ms | 0.29, 0.11% | 0 |

Both short waits meet the aim. But on busy machines a process often stands for half a second, and the first would then make writes `UNCERTAIN` and
close sessions although nothing has failed. A kernel acknowledges packets for a paused or starved process, so its silence is evidence that the machine
or its cable is gone.

The link looks twice, 75 ms and two round trips apart. The host is gone if an acknowledgement was owed at the first look, and no packet has come by the second.
One lost packet does not do that, because forwarding sends another after 0.1 s. Field links lose packets and have gaps, so they keep the long wait.

Answering only once a second home has the write [lost earlier](sessions-checked-at-the-server.md#outliving-a-home), on its cost in calm.

## What it does not cover

The short waits only send requests elsewhere. What the silent home alone has is [waited for](bugs/tclients-14-a-short-silence-loses-a-pools-write.md) 2.6 s longer, so the aim is missed when there is any.

A process that is stopped for good, or a link through a TCP proxy, still takes 0.75 s: p99 was 236 ms with `SIGSTOP`. Sending only reads and new
requests elsewhere after 0.2 s would mend most of that. It was not built, since every change of server costs a wait for what the old one had shown.

With 64 connections a cell, each less busy, the old wait gave 12 ms and looked nearly good enough. At 8,000 requests a second the machine was overloaded in calm.

## Size

Forwarding was to become smaller than the 2,976 lines of 0.2.0, and has about 3,300. The deadline moved to the connection, the wait for a stalled link to the
link, and writes from before a restart became an ordinary debt. That leaves six durations of seven. The next candidate was the list of recent
writes, about 70 lines. Without it a home that returns over a slow link would hold up every key of a range, and not only those that were written.
