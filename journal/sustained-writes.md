# Sustained writes: longer epochs, and large values are still written twice

## Problem

With default settings a cell took about as many writes as Valkey, and 4 KB values, 16 deep, as little as a third. The guess was that
writing each large value to the log and again to a blob file was the cause.

## What the profile said

On 4 cores with 100,000 keys, 16 deep:

| load | where the time went |
| --- | --- |
| `SET` 256 B, `INCR` | The one write-back thread was 80% busy, and writers waited for it. An epoch ended after 28 MB of changes, which is fewer keys than the load has, so nearly every write was stored. |
| `SET` 4 KB | Commands 32%, compaction 13%, write-back 13%, flushes 11%, the log 3%, idle 22%. Clearing fresh pages was the largest single cost, at 13%. |
| `HSET`, `SADD`, `ZADD` on one key | A third spins on the key's lock. Its holder waits for memory, one member at a time. |

## Options

Thousands of requests a second, in two spells of one run each, on an 8-core VM. Runs there differ by up to a half, so only large gaps count.

| design | `SET` 4 KB | `SET` 256 B | `INCR` |
| --- | --- | --- | --- |
| as it was | 34, 47 | 355, 340 | 658, 647 |
| write large values once ([patch](alternatives/write-large-values-once.patch)) | 57, 34 | | |
| do not read the value that `SET` replaces | 39, 56 | | |
| epochs twice as long | | 620, 592 | 876, 961 |
| epochs three times as long | 73, 50 | 639, 587 | 679, 687 |
| the last and the blind `SET`, with no compression of blobs | 85, 90 | | |

Writing once gained nothing that shows above the noise, even with no garbage collection. A segment that is kept cannot be reused, so every
commit syncs into newly allocated space, and the read of the replaced value goes to the disk, since the log bypasses the page cache. Those are the
likely causes; the prototype was not profiled. A real one would also need its own collection, backups and salvage.

Longer epochs were chosen: 64 MB with 1 GiB, and unchanged at 256 MiB and below. The peak stayed at 420 MiB for small values. For 4 KB values
it was 839 MB before and 967 MB at three times the length, so the limit is below that.

The last row is the best lead for large values. It was not taken, because documents would take about twice the disk.

A pipeline's members are now fetched into the processor's cache together. With the longer epochs, that took `HSET` from 200 to 285 thousand a
second, and `ZADD` from 166 to 226.

## Result

The mean is 1.15 times Valkey's, against 1.02 on the same VM before. The second figure is from one round without link-time optimisation, so
the gain in the mean is not proven. `SADD` of members that are there already holds it down, at 0.4 to 0.5; the other ten rows give 1.4.

## Large values in a merge

An uncapped merge of 300 MB took twice the processor time of 0.2.0, in wake-ups for pieces of 64 KiB and in copies through the spool.
A link that has just had 2 MiB confirmed in a quarter of a second now sends values of up to 4 MiB whole.

| values of | 0.2.0 | in pieces | now |
| --- | --- | --- | --- |
| 200 kB | 1.8 s, 5.6 s of CPU | 4.1 s, 14.4 s | 1.7 s, 6.4 s |
| 2 MB | 1.4 s, 4.4 s | 2.6 s, 10.0 s | 1.5 s, 5.8 s |
