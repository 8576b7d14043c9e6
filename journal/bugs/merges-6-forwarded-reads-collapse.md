# merges-6: forwarded reads collapse

**How it showed.** It came from the list of known bugs of 0.3.0. Eight readers of 20 kB values filled a line of 2 Mbit/s. It carried 374 values in 30 s, and they got none.

**Cause.** A home made over 4 s of replies in advance, first come first served, and read no withdrawal until it had run every request before it.

**Fix.** A stream runs nothing while its last message waits in a lane with over 0.2 s in it, and a message holds the link for 50 ms. On such a link sessions take turns, and
withdrawals are read at once. Sessions whose reply may come too late go last, the youngest first, so that overload refuses some and serves the rest.

Pacing the lane alone changed nothing. The first version of the turns asked whether the lane was crowded just after waiting until it was not, and so took none. Putting sessions last after half of their time
refused some in each first burst. With a fixed three quarters, a later trial still got the collapse over a round trip of 0.6 s, since each request was served just too late. So the time
on the way now counts.

**Test.** `forwarding::readers_that_ask_for_more_than_a_link_carries_share_it`. On 0.3.0 the readers get 38 of 240 values. For the far link,
`forwarding::most_values_that_cross_a_far_link_are_read`, in which the first fix gave 48 of 300.

**Left.** A link that has just become far slower is paced at its old rate for up to 20 s. The first test shaped a link that was up, and failed for that reason in two runs of six. At 400 kbit/s the line's own
queue takes half of the deadline, so under overload about half of the 20 kB values that cross are still late.
`forwarding::few_values_that_cross_a_thin_far_link_come_too_late` may fail for that reason. In its short run, over a quarter were late in 2 of 16 tries.
That has no marked test on simulated time, since the simulator's links run no pacer and carry forwarded replies at any rate.

`pacer::tests::a_link_that_slows_down_is_paced_anew_within_seconds` is expected to fail for the first.

**Tried for those.** Halving the least window, to shorten the line's queue, gave 46 to 50 of 60 values in time in eight runs. That is no clear gain, since seven of eight runs without it gave over 45.
Two changes made the pacer's test pass, and both failed on a model of a lossy link: 20 Mbit/s, a round trip of 0.6 s, and 1% of packets repaired late, for ten minutes.

| peaks are remembered for | share of the link that is used | the same with a stall of 3 s about every 20 s |
| --- | --- | --- |
| 10 s, as now | 76% | 58% |
| 2 s | 29% | 22% |
| 2 s or four round trips, but only while a long queue lasts | 76% | 42% |

A stall looks like a slower link until it ends. Neither was kept, since each trades 20 s of delay on one kind of link for a lasting loss on another.

**Cost.** Replies go in smaller messages until a link has shown its rate.
