# Messages after many writes

**The first case is open.** Both come from a model's fix of [wdecide-1](found-wdecide-1-causes-hold-up-bystanders.md). Where keys are too many to name, one must forget some or cover their ranges.

**A message names 64 keys at most.** It can overtake its publisher's earlier writes, as in [tclients-1](found-tclients-1-a-message-overtakes-its-write.md). A late subscription likewise takes only the newest
256 writes of its channel. Covering the rest by ranges was tried, and stalled bystanders.

**A cell kept only about 2,000 keys a minute apart.** Beyond that the [causes](../causes.md) counted for their whole ranges, and behind a backlog each read there took a fetch.
A Bloom filter of 256 KiB for each minute now says which keys they concern.

**Tests,** in `sessions/causes.rs`. `messages_about_thousands_of_keys_hold_up_no_other_key` shows that fix. `who_has_got_a_message_reads_the_first_of_a_hundred_writes_before_it` is expected to fail.
