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
`Transactions` grows likewise. No cap was built: honest vectors also grow, with each restart, and a cap that one of them reached would end that ship's sync for good.
