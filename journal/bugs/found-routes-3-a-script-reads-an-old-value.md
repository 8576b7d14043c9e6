# found/routes-3: a script reads an old value a minute after a ship's return

**Found by** a model tester, on 0.6.0.

**How it showed.** 70 s after the return, 5 of 6 scripts read the old value of an undeclared key.

**Cause.** Only declared keys were read ahead.

**Fix.** [One gate](../keys-that-scripts-find.md): a found key is read ahead before the next try.

**Test.** `scripts::found_keys::a_strict_read_behind_a_backlog_is_current` in `session`.
