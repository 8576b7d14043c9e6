# P74: a forwarded transaction's messages were lost if its client hung up

**Fixed for a client that hangs up. Found by** a model, in the manual, which had it as a limit.

**How it showed.** A client sent `MULTI`, a write, `PUBLISH` and `EXEC` to a ship that forwards the key, and closed with replies unread. The write was saved, and no subscriber heard of it.

**Cause.** Messages come back with the reply, and leave from the client's cell. A connection was dropped as soon as its socket failed, or it was killed.

**Fix.** Such a connection starts nothing more, but stays until its jobs that may publish have ended. Its deadline bounds that.

**Left.** If a fault makes the reply `UNCERTAIN`, the messages may be lost. So may they if the connection is ended because clients have filled the cell's buffers.

**Wrong at first.** The test's client closed its side in order, which always worked. It takes a reset.

**Tests.** `scripts::a_forwarded_transaction_or_script_publishes_though_its_client_hangs_up` in `cells`, and `messages::a_forwarded_transaction_publishes_though_its_connection_is_killed` in `sessions`.

Two in `sessions` are expected to fail for what is left: `messages::a_subscriber_learns_of_the_message_of_a_transaction_that_ran_and_got_uncertain` and `…_whose_connection_is_ended_for_memory`.
