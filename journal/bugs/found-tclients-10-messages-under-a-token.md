# found/tclients-10: a token does not cover messages

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** `MULTI`, `PUBLISH`, `MESH ONCE t EXEC` published at each repeat. And another message under a used token got the old reply, with no error.

**Cause.** A token is recorded with the keys that it writes, so with no write it was ignored. `Script::digest` leaves out `PUBLISH`.

**Fix.** A transaction that publishes and writes no key is refused under a token, with `EXECABORT`.

A token's note also has a digest of its messages, after the ticket, where 0.6 does not read. A note without one matches any, so a true repeat across the upgrade is not refused.
It never crosses a link, since the cell that took the token checks its own note before it sends a repeat.

**Tests.** `a_token_is_refused_where_it_would_not_stop_a_second_message` and `another_message_under_a_used_token_is_refused` in `sessions`.
