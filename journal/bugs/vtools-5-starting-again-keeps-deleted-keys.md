# vtools-5: the advice to start again from 0 leaves deleted keys in a copy

**Found by** testing the tools.

**How it showed.** After 40,000 removals `export --since` said to start again from 0. The copy then kept 28,944 deleted keys.

**Cause.** The advice lacked a step: no file can name removals that are forgotten, so the copy's keys must be deleted first.

**Fix.** The message and the manual say so. Only text changed, so it has no test. An import that deletes whatever its file lacks was rejected, since a wrong prefix would then empty a live store.
