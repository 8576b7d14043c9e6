# found/rights-2: a script reads an old value under `STRICT`

**Found by** a model tester, on 0.6.0.

**How it showed.** Behind a backlog, 17 of 20 undeclared keys were old.

**Cause.** That of [routes-3](found-routes-3-a-script-reads-an-old-value.md).

**Fix.** [One gate](../keys-that-scripts-find.md).

**Test.** `scripts::found_keys::a_strict_read_behind_a_backlog_is_current` in `session`.
