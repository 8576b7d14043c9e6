# found/wclients-8: listings and indexes ignored a refused `SELECT`

**Fixed. Found by** a model tester.

**Showed as** `FT.DROPINDEX DD` deleting the keys of database 0 after `SELECT 1`, and listings showing them. And `MULTI`, `SELECT 1`, `DISCARD` left the connection refusing all keys.

**Cause.** Each command had to check the database itself, and of those with no key only the flushes did. In a transaction, `SELECT` ran as it was queued.

**Fix.** The check is part of admitting any built-in command that reads or writes keys. A transaction refuses every `SELECT` but one that changes nothing.

**Tests.** `databases` in `sessions`.
