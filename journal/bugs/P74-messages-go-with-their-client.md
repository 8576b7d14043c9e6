# P74: a forwarded transaction's messages were lost if its client hung up

**Fixed. Found by** a model, in the manual, which had it as a limit.

**How it showed.** A client sent `MULTI`, a write, `PUBLISH` and `EXEC` to a ship that forwards the key, and closed with replies unread. The write was saved, and no subscriber heard of it.

**Cause.** Messages come back with the reply, and leave from the client's cell. A connection was dropped as soon as its socket failed, or it was killed.

**Fix.** Such a connection starts nothing more, but stays until its jobs that may publish have ended. Its deadline bounds that.

**After a fault.** If the reply is `UNCERTAIN`, or the connection is ended because clients have filled the cell's buffers, the messages cannot be had. A *loss* then takes their place among the cell's messages, and
closes the subscribers of the transaction's channels. A script's channels are unknown, so one with `publish` in its text closes all. A ship keeps its losses until it is linked again, since the write is at the core.

**Not chosen.** Publishing from the cell that ran the job would break the connection's order, and repeat the message if the answer did come.

**Left.** A script that builds the word `publish` at run time closes nobody. One from a ship's user with only some channels closes only that ship's subscribers.

**Wrong at first.** The test's client closed its side in order, which always worked. It takes a reset.

**Tests.** `scripts::a_forwarded_transaction_or_script_publishes_though_its_client_hangs_up` in `cells`, and `messages::a_forwarded_transaction_publishes_though_its_connection_is_killed` in `sessions`.

For the losses, the last four in `sessions/messages.rs`.
