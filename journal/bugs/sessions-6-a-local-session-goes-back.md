# sessions-6: a `LOCAL` session goes back after its own write

From the list of known bugs.

**How it showed.** Another connection had had a key fetched ahead of a backlog. Under `MESH READS LOCAL`, `INCR` gave 12 and the next `GET` 2.

**Cause.** A flag said whether a session had seen a fetched key, and writes, which always see them, did not set it.

**Fix.** The flag is gone. Every read shows what has been fetched.

**Test.** `backlogs::a_local_read_shows_what_its_sessions_write_has_shown` in the `sessions` tests.

**Cost.** While a cell reads ahead, a `LOCAL` read also looks among the fetched keys.
