# queues-3: a group misses the entries that a longer life brings back

**Fixed.** The design of streams had left it open. A group that read on after a deadline was never given the expired entries, when a dark cell's `PERSIST` brought them back.

**Cause.** A mark covers a prefix of its lane, with what is hidden in it.

**Fix.** A read or a setting notes the hidden entries that it covers as gaps, which stay due. An id below a hidden one goes to a lane apart.
A new lane after each expiry would not do, since the adder may not know of the deadline.

**Tests.** `stream_groups::a_group_is_given_the_entries_that_a_longer_life_brings_back`, and `random_queues::`.
