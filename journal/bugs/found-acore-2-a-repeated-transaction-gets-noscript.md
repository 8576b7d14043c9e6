# found/acore-2: the repeat of a token's transaction says `NOSCRIPT` although it ran

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** `MULTI; EVALSHA; MESH ONCE t EXEC` ran, and the cell restarted. The repeat got `[NOSCRIPT]`, or, with another write in it, was taken for another command.

**Cause.** The fix of specs-13 keeps a script's text only if its command has a token. In a transaction the token comes last.

**Fix.** A transaction remembers its `EVALSHA`s. An `EXEC` with a token keeps the loaded texts, and takes the missing ones from the disk if the token has left a trace.
If the token is new and a script is missing, a transaction with other writes is refused whole with `NOSCRIPT`. Had it run without the script, its repeat after `SCRIPT LOAD` would be another command.

**Test.** `scripts::a_transactions_repeat_gets_its_first_reply_though_the_cell_has_forgotten_its_scripts` in `sessions`.
