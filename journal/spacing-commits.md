# Commits are spaced while that costs no throughput

**Problem.** At 10,000 requests a second a cell made about 600 commits, of three or four writes each. They took 15 of a request's 100 µs, and each sent its own
replies and shipments. [A fixed gap](log-lanes-and-direct-writes.md#when-a-commit-starts) had cost clients that wait for each reply a fifth of their rate.

**Decision.** A cell measures its rate of writes for 0.15 s, and then tries 3 ms between commits. It goes back at once if fewer writes come, and waits twice as long before
the next trial, up to 4.8 s. A trial that fails delays about seven commits.

| six cells, the relief mix at 60,000 a second, µs a request | the log's thread | all |
| --- | --- | --- |
| seldom spaced | 13.1 | 94 |
| spaced | 9.6 | 82 |

That is one pair of `quick` builds on a crowded machine. The first is our first rule, which ended a trial once 30 writes were missing. Any stall of 15 ms did that.
A gap now counts as one however long it took, and the writes that follow a stall make up for it.

**The price.** Above 400 commits a second, a write waits 1.5 ms longer on average.

## A trickle of writes on a crowded machine

A ship with 116 writes a second made a commit for each, and those took two fifths of its time. 240 such ships ask one disk for more commits than it can make. The kernel serves
threads that need little first, so it was the depots beside them that starved.

| one commit of 4 KiB, 40 processes at 100 a second each | processor, µs |
| --- | --- |
| two direct writes, a sync, and `progress` | 151 |
| both writes through the page cache, which [is throttled](one-sync-a-commit.md#small-blocks-go-past-the-page-cache-too) | 114 |
| both by one `io_submit`, which tests that stand in for the disk would not see | 100 |
| a sync with nothing to write | 31 |

So no cheaper commit would do, and there must be fewer. The gap now gathers one write for each 0.5 ms that commits have lately lost to others, up to eight writes or 48 ms. A commit loses
what it takes beyond twice the quickest and 0.5 ms. A disk that is always slow thus adds no gap, and a cell with over 2,700 writes a second keeps the 3 ms.
So does one that merges a backlog. It took its own slow commits for a crowd, and the p99 of a client that waits for each reply rose from 14 ms to 220 and 300.
A move still gave such a client 130 ms, since a trial of long gaps takes seven commits to fail. So a gap grows only where some commit has lately held several writes.

| 3 depots and 48 such ships on three full processors | a ship's log thread, ms a second | all of a ship | p50 at the depots, ms | p99 at the ships, ms |
| --- | --- | --- | --- | --- |
| before | 12.1 | 37.9 | 87 to 137 | 109 to 176 |
| after | 8.4 | 31.3 | 11 to 25 | 70 to 103 |

That is one pair of `quick` builds, with an earlier limit of four writes or 32 ms. The second also has its [code in huge pages](a-quiet-cell.md), which is about two fifths of the fall in all and none of the log's, and ships no commits.

**Not tried:** one write for both copies of a block, which would put them side by side again. On ext4 with no journal, a sync also writes the file's time of change, which was a seventh of its cost.
