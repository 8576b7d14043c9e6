# overload-2: forwarded writes get `UNCERTAIN` although no link has ended

**Open. Found by** the check of the promises, once, during a move on an overloaded machine.

**Cause.** The record does not show it, but the code has one such way. A link that is silent for 0.75 s under a client's request counts as stalled, and the router gives up all that it has sent there (`forward/src/asking/router.rs`).
A home that gets no processor time for that long looks the same as one that hangs. The reply is true, since the write may have run, and `MESH ONCE` makes it safe to send again.

**Why it stays.** No fix was attempted. The write could wait out its deadline. But when a home does hang, that would hold up its connection for 2.6 s, and with it the later requests that another home could have served.

**Test.** `overload::a_forwarded_write_outwaits_a_short_silence_of_its_home` in `sessions` is expected to fail.
