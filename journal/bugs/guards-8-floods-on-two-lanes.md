# guards-8: a field cell takes a home past its memory on two lanes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** 40 MiB of logins took a home to 1,040 MiB, and 16 MiB of stops to 1,337 MiB.

**Cause.** Any number of tiny items was decoded into large structs.

**Fix.** A forwarding message has at most 131,072 items, and messages are decoded only while the queue is short. On the notify lane a peer that passes its window, or takes no answers, loses its link.

A list inside one ask, such as a transaction's steps, decoded to about 25 times its bytes. The lists of one message now share room of seven times its size, just above the densest honest transaction
(`forward/src/lists.rs`). A cap on each list would have broken the link under a large honest one, and a message can hold many.

**Test.** `limits::a_home_takes_no_flood_of_tiny_asks`, `a_home_takes_no_ask_that_is_many_times_its_size_in_memory`, `the_densest_transaction_can_be_forwarded` and `notify::wire::tests::a_peer_may_fill_its_window_and_no_more`.

**Cost.** None for an honest peer.

**Still open.** Knowledge has no bound. A home keeps each of 20,000 actors that a thief makes up, so `trust::a_thief_cannot_pile_up_knowledge_at_a_home` is expected to fail. By the code, what a link keeps of `Want` and
`Transactions` grows likewise.

**Failed attempt.** A cap of 16,384 entries in a field cell's vector stopped the thief. It also ended the sync of an honest ship that had had 20,000 runs in the dark, so that its saved write never arrived.
`trust::a_ship_that_has_had_very_many_runs_in_the_dark_hands_over` guards against that.

**A quota, on paper.** A home could pause a field cell's link beyond so many new actors, until an operator raises that. But a thief can make up actors of the form that releases up to 0.5.1 made, which name no
cell and need no [voucher](../vouchers.md). Counted against no cell they escape the quota, and counted against all they let a thief pause honest ships. They can be refused once no cell can still have unsent writes of those releases.

**Why no bound will do.** That ship's frame has the same form as the thief's: many new actors, whose writes were all replaced. A home must take it or lose saved writes. Stretches are no different, since keys
that were merged one by one cut up honest knowledge too. A bound needs a way to collect the entries of ended runs, which vectors do not have. `Want` and `Transactions` carry the same knowledge, so the same holds for them.
