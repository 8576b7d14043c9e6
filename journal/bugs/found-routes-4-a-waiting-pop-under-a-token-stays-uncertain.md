# routes-4: a waiting pop under a token was uncertain for good

**Found** by a model tester.

**How it showed.** `MESH ONCE t BLPOP` got `UNCERTAIN` unless its cell led the key. So did a token's `EXEC` after a tripped watch.

**Cause.** An empty look saves no reply, but the asker noted the token as answered, and then did not believe that it was missing.

**Fix.** Such a reply unbinds the token.

**Test.** `a_token_is_not_used_up_by_an_empty_look_or_a_tripped_watch_at_another_cell` in `sessions/one_winner.rs`.
