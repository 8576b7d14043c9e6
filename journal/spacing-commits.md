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

## Spacing stuck for clients that wait

One cell took 78,000 to 81,000 writes a second from 256 connections, whatever the command. That is 256 divided by 3.2 ms. The rate that a trial had to keep was measured in the first
0.15 s, while the clients connected and one loop served them all. So the trial passed, and held them to that for 4 s.

No earlier rate is needed to see this. If a commit holds all the clients, no write comes while it is under way, whereas writes that keep their own pace come as fast then as at any time.
A trial now also ends once eight commits' worth are missing from a quarter of those. With twelve and a half, bursts ended the mix's trials too, and it made 520 commits a second in place of 350.

| option | outcome |
| --- | --- |
| Gaps of 1 ms | 1.2 times the rate in an earlier trial, but the mix cost a tenth more, and it would stick at 256,000. |
| A gap only until 32 writes are gathered | No better than before: 73 to 80 thousand for 128 clients, where no spacing gave 89 to 117. |
| No trials. The gap grows while writes come during commits at three quarters of their rate, and shrinks otherwise. | It gives that quarter away: 24 to 26 thousand for 50 clients, where no spacing gave 30 to 35. |
| The same, with a margin of a quarter of chance's scatter ([patch](alternatives/spacing-without-trials.patch)) | As good as no spacing for waiting clients, and it deletes eight constants. But where under one write in 16 commits is due, the margin outweighs the evidence, so a lone client can be held to 3 ms. And an even trickle looks like a lone client, so a crowded ship would lose its long gaps. Both were found on paper. |
| **Trials, which also end at a lull** | Chosen. |

| `INCR` from 256 connections on tmpfs, thousands a second | |
| --- | --- |
| before | 72, 76, 100 |
| after | 65, 121, 151 |

Those are `quick` builds in turn, with two processors for the cell and two for the load, on a crowded machine. On its shared disk a commit took over 1 ms, and the two were level at 52 to 56, but for one earlier run of 72.
My first guess was that a rule with no trials would be simpler and better. It cannot tell a slow client that waits from a slow one that does not, since only delaying them shows that.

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
