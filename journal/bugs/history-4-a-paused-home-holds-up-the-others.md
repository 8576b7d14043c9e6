# history-4: one paused or congested home holds up writes between the other two

Found by the list of known bugs.

**How it showed.** With the first home paused, a write took 3.8 s between the other two. With its links capped it took over 40 s.

**Cause.** The route through the first home changed only when a link ended.

**Fix.** That of [storage-1](storage-1-a-full-depot-stops-sync.md). A link counts as slow when a batch is unconfirmed for 0.3 s or it has over a second of backlog
(`sync/src/flow.rs`), and the homes that it served then sync directly. A way round that is itself slow for 6 s is rested for 30 s, since it would only double the load.

The first version also went round a home that was only short of processor time. Its ranges then changed links every few seconds, each change looked like a backlog, and writers
were no longer slowed: it lacked two thirds of the writes in `slow_homes`, where it had lacked 8%. A peer that says that it is busy merging now has 2 s to confirm something.
That still failed now and then, since a peer says so only once batches queue. So the 2 s also hold for 10 s after a link has had 32 KiB in flight.

**Test.** `relays::two_homes_go_round_a_third_that_is_paused_or_congested_within_a_second_or_two`. In the reproduction the longest delay is now 0.3 s.

**Cost.** While a link is slow, some writes cross twice. A home that is paused under heavy load holds the others up for 2 s.
