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

**Not tried:** one write for both copies of a block, which would put them side by side again. On ext4 with no journal, a sync also writes the file's time of change, which was a seventh of its cost.
