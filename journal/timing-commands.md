# A command's time is its client's wait

## Problem

After a command of 1.3 s and 200 refused writes, no metric and no command showed either.

## What is timed

Redis' slow log has the time that a command ran. Here that is seldom the slow part: a write waits for a sync, a forwarded request for a link, and a read for its key. So a connection follows each command
until its reply may leave, and gives each stretch to one of five waits (`session/src/connection/stopwatch.rs`).

| option | why not |
| --- | --- |
| Time only the running | It misses nearly every slow request. |
| Follow one command in a hundred | The slow log would miss the one that matters. |
| Two readings of the clock and shared counters for each command | A tenth of a pipelined `GET`, and a contended line of the cache. |
| **One reading for each command, none within a run of `GET`s, and counters for each thread** | Chosen. Quick calls of one command in a row are followed as one. |

In profiles of one cell under `redis-benchmark`, the timing took 0.6% of the processor with `GET`s sixteen deep, 1.7% with `SET`s sixteen deep, and 1.3 to 2.1% with single `GET`s.

The waits are an option of `SLOWLOG GET`, since some clients read exactly six parts of an entry.

## The number of keys

`INFO` must answer at once, and whether a stored key exists depends on its deadline and on what is left of a deleted counter. A count that is kept at each write-back would need the types there, and a walk
at each dropped range. An estimate from the store's sizes counts members and journals as keys. So a walk counts them, which `INFO` starts and a background task finishes. It rests for fifty times its work.
