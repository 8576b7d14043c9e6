# Messages after many writes

**Open.** Both cases remain from a model's fix of [wdecide-1](found-wdecide-1-causes-hold-up-bystanders.md). Where keys are too many to name, one must forget some or cover their ranges.

**A message names 64 keys at most.** It can overtake its publisher's earlier writes, as in [tclients-1](found-tclients-1-a-message-overtakes-its-write.md). A late subscription likewise takes only the newest
256 writes of its channel. Covering the rest by ranges was tried, and stalled bystanders.

**A cell keeps about 2,000 keys a minute apart.** If its subscribers hear of more, the [causes](../causes.md) count for their whole ranges. If one of them is in a backlog, each read of that range
then takes a fetch. Forgetting them instead would let Celery's `get()` hang under load.

**Tests.** `who_has_got_a_message_reads_the_first_of_a_hundred_writes_before_it` and `messages_about_thousands_of_keys_hold_up_no_other_key` in `sessions/causes.rs` are expected to fail.
