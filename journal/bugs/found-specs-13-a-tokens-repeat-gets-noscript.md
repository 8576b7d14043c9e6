# found/specs-13: a token's repeat gets `NOSCRIPT` although it ran

**Found by** a model tester, on 0.6.0.

**How it showed.** After a restart, `MESH ONCE t EVALSHA` got an error which says that nothing was applied.

**Cause.** The text was looked for before the token.

**Fix.** The text is kept in a note for as long as its tokens. A token that has left a trace but no text, as at a cluster client's next leader, gets `UNCERTAIN`.

**Not chosen.** Answering without the text could not tell a repeat from a token that is misused. A cell that has lost its disk and does not hold the key has no trace, and still says `NOSCRIPT`. The `EVAL` that follows is stopped by the receipt.

**Test.** `scripts::a_tokens_repeat_gets_its_first_reply_though_the_cell_has_forgotten_its_scripts` in `session`.
